"""`hosts add` refuses an old host that holds a payment which a recovery lacks, and advises its operator to `join`, "which first saves those
commits in a file". If the host crashed just after the payment, nothing saves it. --control: the host reads it before the crash."""
from rig import *
with Lab() as lab:
    relay = lab.relay()
    ada, bob = lab.node("ada", relays=[relay]), lab.node("bob")
    hosts = hosted(lab, relay, ada)
    ada.admit(bob)
    notes(ada)
    ada.stop()
    say("paid at", works(bob, pay("late"))["position"])
    if CONTROL:
        assert notes(hosts[0]) == ["late"]
    for n in [bob, *hosts]:
        n.kill()
    recovery = ada.start().must("recover", "club", "--yes", *lost(bob, *hosts))
    host = hosts[0].start()
    say(ada.cli("hosts", "club", "add", host.address))
    say(recovery["adopted"], host.must("join", recovery["address"])["position"])
    ada.must("hosts", "club", "add", host.address)
    until("it votes", lambda: host.device in voters(ada))
    time.sleep(5)
    verdict([("late",)], [r for f in glob.glob(host.data + "/abandoned-*.sqlite") for r in sqlite3.connect(f).execute("SELECT note FROM payments")])
