"""A host bars a creator, is given more relays, and lifts the bar. When its folder is later moved, the bar comes back unannounced, from a
relay at which the host no longer files. --control: its folder stays where it is."""
from rig import *
with Lab() as lab:
    first = [lab.relay(f"r{i}") for i in range(2)]
    ada, host = lab.node("ada", relays=first), lab.node("host", "--host", relays=first)
    ada.must("create", "club", "--host", host.address)
    until("both vote", lambda: len(voters(ada)) == 2)
    host.must("guests", "evict", ada.device, "--force", "--yes")
    time.sleep(8)
    more = [lab.relay(f"r{i}") for i in range(2, 10)]  # so many that one nearly always ranks in the first two
    restart(host, *(x for r in more for x in ("--relay", r.address)))
    time.sleep(12)
    host.must("guests", "unbar", ada.device)
    ada.must("create", "second", "--host", host.address)
    time.sleep(20)
    host.stop()
    if not CONTROL:
        move(host)
    host.start()
    time.sleep(10)
    reply = ada.cli("create", "third", "--host", host.address)
    say(reply)
    verdict((False, None), (ada.device in host.must("guests")["barred"], code(reply)))
