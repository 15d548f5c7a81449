#!/usr/bin/env python3
"""A relay that restarts is not given an idle strand's rendezvous record again, unless it is one of the voter's two homes.
So a sleeper that knows only that relay can't find the strand, though the relay is listed and running. --control: the relay doesn't restart."""
from lib import *

def rank(node, relays):
    """A device's own order of some relays, as docs/relays.md describes it."""
    raw = lambda text: __import__("base64").b32decode(text.upper() + "====")
    return sorted(relays, key=lambda r: hashlib.sha256(raw(r.address.split("/")[1]) + raw(node.ready["device"])).digest(), reverse=True)

relays = [Relay(f"relay{i}") for i in range(3)]
admin, phone = Node("admin"), Node("phone")
*homes, first = rank(admin, relays)
admin.stop(), admin.start("--relay", first.address)
admin.create("club"), admin.admit(phone, "club")
phone.stop()
for relay in homes:  # the community gains two relays while the phone sleeps
    admin.must("POST", "/strands/club/relays", {"address": relay.address})
admin.stop(), admin.start(*(f for r in relays for f in ("--relay", r.address)))
time.sleep(70)  # the strand is idle, and its voter closes the connection that it doesn't use
if not CONTROL:
    first.stop(), first.start()
time.sleep(5)
phone.start()
write = lambda: outcome(phone.sql("club", "INSERT INTO t VALUES (1)"))
until(lambda: write() == "ok", 45)
got = write()
print(f"expected: the phone finds the strand through the listed relay that it knows, and its write is ok; got: {got}")
sys.exit(got != "ok")
