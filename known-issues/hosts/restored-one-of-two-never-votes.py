"""A strand has two voters, its creator and a host. The host is restored from a backup that is older than the strand. Both run, and the
creator holds every commit, but the strand never commits again. --control: the backup is from just after the strand was made."""
from rig import *
with Lab() as lab:
    relay = lab.relay()
    ada, host = lab.node("ada", relays=[relay]), lab.node("host", "--host", relays=[relay])

    def back_up():
        host.stop()
        subprocess.run(["cp", "-a", host.data, host.data + ".backup"], check=True)
        host.start()

    if not CONTROL:
        back_up()
    ada.must("create", "club", "--host", host.address)
    until("both vote", lambda: len(voters(ada)) == 2)
    works(ada, LEDGER)
    if CONTROL:
        back_up()
    works(ada, pay("first"))
    time.sleep(8)
    host.stop()
    shutil.rmtree(host.data)
    os.rename(host.data + ".backup", host.data)
    host.start()
    until(None, lambda: not code(sql(ada, "SELECT 1")), 80)
    reply = sql(ada, pay("second"))
    say(reply, guests(host), "vouch:", host.cli("vouch"), ada.cli("vouch"))
    verdict("committed", code(reply) or "committed")
