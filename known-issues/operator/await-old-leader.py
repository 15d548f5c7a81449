#!/usr/bin/env python3
"""A keyed payment commits under a leader of the second release. Its repeat ends in doubt, and the outbox then says that it was rejected.

--control: the leader is of this release. Needs SECOND_BIN.
"""
from lib import *

LEADER = EXE if CONTROL else os.path.join(os.environ["SECOND_BIN"], "strandline")
with Lab() as lab:
    ada, bob = lab.node("ada", relays=[lab.relay()], exe=LEADER), lab.node("bob")
    ada.must("create", "club")
    ada.must("sql", "club", "CREATE TABLE t(a)")
    ada.admit(bob)
    payment = "sql", "club", "--key", "order-17", "INSERT INTO t VALUES (1)"
    bob.must(*payment)
    ada.send(signal.SIGSTOP)
    doubt = bob.cli(*payment)["error"]["id"]
    ada.kill()
    ada.start()
    verdict("committed", until("there is a verdict", lambda: bob.http("GET", f"/v1/strands/club/outbox/{doubt}/outcome").get("state"), 90))
