#!/usr/bin/env python3
"""A device that is online all the while misses a change of relays if its voter has crashed and restarted lately, and is then cut off for good.
The admin adds a relay, waits half a minute, and removes the old one, as the manual says. --control: the voter has not restarted."""
from lib import *

old, new = Relay("old"), Relay("new")
admin, phone = Node("admin", "--relay", old.address), Node("phone")
admin.create("club"), admin.admit(phone, "club")
time.sleep(10)
if not CONTROL:
    admin.stop(signal.SIGKILL), admin.start("--relay", old.address)
admin.must("POST", "/strands/club/relays", {"address": new.address})
time.sleep(30)
admin.must("DELETE", "/strands/club/relays", {"address": old.address})
time.sleep(2), old.stop()
write = lambda: outcome(phone.sql("club", "INSERT INTO t VALUES (1)"))
until(lambda: write() == "ok", 30)
got = write()
print(f"expected: the running phone follows to the new relay, and its write is ok; got: {got}")
sys.exit(got != "ok")
