#!/usr/bin/env python3
"""A member's device that also runs with --host is in its first copy when the only voter dies. In the outage a removed admin recovers, and runs `hosts add` with its address.
Its user has consented to nothing, so once the true voter is back it must be a member there, and write there. Its queued write must commit.
--control: no `hosts add`. --keep-voter: the removed admin doesn't remove the voter that it takes for lost."""
from lib import *

with Lab() as lab:
    relay = lab.relay()
    voter, former = (lab.node(n, relays=[relay]) for n in ("voter", "former"))
    sleeper = lab.node("sleeper", "--host", relays=[relay])
    voter.must("create", "club", "--as", "voter")
    voter.must("sql", "club", "CREATE TABLE paid(what); CREATE TABLE photo(image)")
    voter.admit(former, "--can", "admin")
    former.rows("SELECT 1"), former.stop()
    voter.must("remove", "club", "former")
    for _ in range(8):
        voter.must("sql", "club", "INSERT INTO photo VALUES (randomblob(15e6))")
    link = voter.must("invite", "club")["link"]
    joined = sleeper.http("POST", "/v1/join", {"link": link, "no_wait": True})
    voter.kill()
    print("after joining:", joined.get("state") or joined, sleeper.cli("status", "club").get("state"))
    former.start()
    former.must("recover", "club", "--yes", "--lost", "voter")
    if "--keep-voter" not in sys.argv:
        former.must("remove", "club", "voter")  # as after any true recovery
    if not CONTROL:
        print("hosts add:", code(former.cli("hosts", "club", "add", sleeper.address)) or "done")
    sleeper.http("POST", "/v1/strands/club/outbox", {"sql": "INSERT INTO paid VALUES ('secret')"})
    time.sleep(3)
    print("in the outage:", {k: v for k, v in sleeper.cli("status", "club").items() if k in ("state", "can", "member")})
    former.stop(), voter.start()
    write = lambda: code(sleeper.cli("sql", "club", "INSERT INTO paid VALUES (1)")) or "committed"
    until(None, lambda: write() == "committed", 45)
    print("at the end:", {k: v for k, v in sleeper.cli("status", "club").items() if k in ("state", "can", "member")})
    queued = lambda: sleeper.must("outbox", "club")["writes"][0]
    until(None, lambda: queued()["state"] != "queued", 10)
    print(queued().get("reason") or "")
    verdict("a write: committed, the queued one: committed", f"a write: {write()}, the queued one: {queued()['state']}")
