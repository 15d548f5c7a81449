#!/usr/bin/env python3
"""A removed admin, who doesn't know it, recovers in an outage, and removes the device that it takes for lost. A sleeper's user follows it.
The true voter returns. Both must go back, and the removed admin must stop acknowledging. --control: the lost device is not removed.
--grant: the true voter is no admin, and the removed admin makes it one before removing it."""
from lib import *
GRANT = "--grant" in sys.argv
OLD = b'--lost' not in subprocess.run([EXE, "recover", "--help"], stdout=subprocess.PIPE, stderr=subprocess.STDOUT).stdout

with Lab() as lab:
    relay = lab.relay()
    voter, former, phone = (lab.node(n, relays=[relay]) for n in ("voter", "former", "phone"))
    voter.must("create", "club", "--as", "voter")
    voter.must("sql", "club", "CREATE TABLE paid(what)")
    voter.admit(former, "--can", "admin"), voter.admit(phone)
    if GRANT:
        store = lab.node("store", relays=[relay])
        voter.admit(store, "--can", "write,storage")
        until("two vote", lambda: len(voter.voters()) == 2)
        voter.must("grant", "club", voter.device, "admin")
        until("one votes", lambda: voter.voters() == former.voters() == phone.voters() == [store.device])
    former.rows("SELECT 1"), phone.rows("SELECT 1")
    former.stop(), phone.stop()
    voter.must("remove", "club", "former")
    if GRANT:
        voter.stop()
        voter = store
    voter.stop(), former.start(), phone.start()
    former.must("recover", "club", "--yes", *(() if OLD else ("--lost", voter.name)))
    if not CONTROL:
        if GRANT:
            former.must("grant", "club", voter.name, "admin")
        former.must("remove", "club", voter.name)
    if not OLD:
        phone.must("join", former.must("address", "club")["address"])
    until("the phone follows", lambda: not code(phone.cli("sql", "club", "INSERT INTO paid VALUES('false')")), 60)
    voter.start()
    until("the true strand works", lambda: not code(voter.cli("sql", "club", "INSERT INTO paid VALUES('true')")))
    state = lambda: "the removed admin's write: %s; the phone is on the %s history" % (
        code(former.cli("sql", "club", "INSERT INTO paid VALUES(1)")) or "acknowledged", "true" if phone.cli("sql", "club", "SELECT 1 FROM paid WHERE what = 'true'").get("rows") else "false")
    want = "the removed admin's write: removed; the phone is on the true history"
    until(None, lambda: state() == want or time.sleep(1), 60)
    verdict(want, state())
