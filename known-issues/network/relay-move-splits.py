#!/usr/bin/env python3
"""Moving a relay with no gap splits its strands: while the old and the new copy both run, devices at one never find those at the other.
The relay's folder is copied and started at a new address, the admin lists that, and a phone restarts. --control: the old copy is stopped."""
from lib import *

old = Relay("old")
admin, phone = Node("admin", "--relay", old.address), Node("phone")
admin.create("club"), admin.admit(phone, "club")
shutil.copytree(old.dir, f"{TMP}/new")
new = Relay("new")
admin.must("POST", "/strands/club/relays", {"address": new.address})
if CONTROL:
    old.stop()
time.sleep(5)
phone.must("GET", "/strands/club/relays")["relays"] == [new.address] or broken("the phone did not learn the new address")
phone.stop(), phone.start()
write = lambda: outcome(phone.sql("club", "INSERT INTO t VALUES (1)"))
until(lambda: write() == "ok", 60)
got = write()
print(f"expected: the voter follows the strand's list to the new address, and the phone's write is ok; got: {got}")
sys.exit(got != "ok")
