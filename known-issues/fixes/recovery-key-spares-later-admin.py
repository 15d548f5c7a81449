#!/usr/bin/env python3
"""A recovery key leaves the lost device an admin, and says nothing, if the only voter's clock was ahead when that device joined.

The voter is restarted with its clock corrected, and the strand's time then falls below the joining's date. P51, P4; docs/guarantees.md: "The strand's time never goes back".
The node's hidden --clock-offset-file sets the clock. --control: the clock is always right. --no-restart: it is corrected while the voter runs.
"""
from lib import *

with Lab() as lab:
    relay, offset = lab.relay(), lab.dir + "/offset"

    def set_clock(ahead):
        open(offset, "w").write("0s" if CONTROL else ahead)
        time.sleep(1)
    set_clock("0s")
    voter, lost, new = lab.node("voter", "--clock-offset-file", offset, relays=[relay]), lab.node("lost"), lab.node("new")
    voter.must("create", "club")
    set_clock("1h")
    link = voter.must("invite", "club", "--can", "admin")["link"]
    time.sleep(2)
    lost.must("join", link)
    lost.rows("SELECT 1")
    if "--no-restart" in sys.argv:
        set_clock("0s")
    else:
        voter.stop(), set_clock("0s"), voter.start()
    until("the strand is back", lambda: not code(lost.cli("sql", "club", "SELECT 1")))
    key = lost.must("recovery-key", "club", "--yes")
    print("the key was made so many seconds after the joining:", lost.rows(
        "SELECT issued_at - joined_at FROM strand_invitations v JOIN strand_devices d ON d.id = issuer_device WHERE kind = 'recovery'")[0][0])
    lost.stop()
    new.must("join", key["address"], "--recovery-key", key["key"])
    lost.start()
    verdict("removed", code(lost.cli("sql", "club", "CREATE TABLE stolen(a)")) or "the lost device commits")
