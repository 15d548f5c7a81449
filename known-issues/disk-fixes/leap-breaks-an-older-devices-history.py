"""A member still runs b063cec2. Once the leader has rebooted, its feed and `export --at` say that the history is gone.
Control: the leader only restarts."""
from rig import *
with Lab() as lab:
    relay = lab.relay()
    ada = lab.node("ada", relays=[relay])
    bob = lab.node("bob", relays=[relay], exe=os.path.join(os.environ["RELEASES"], "b063cec2", "strandline"))
    ada.must("create", "club", "--as", "ada", "--keep-history", "30d")
    ada.admit(bob)
    works(ada, LEDGER)
    first = works(ada, pay("first"))["position"]
    ada.stop()
    (ada if CONTROL else reboot(ada)).start()
    works(ada, pay("second")), notes(bob)
    verdict([None, None], [feed(bob)[1], bob.cli("export", "club", lab.dir + "/x.db", "--at", str(first)).get("error")])
