#!/usr/bin/env python3
"""A device that has only its key left doesn't find its strands if it is started with more relays than before, though its old one is among them.
--control: it is started with the old one alone."""
from lib import *

def rank(node, relays):
    """A device's own order of some relays, as docs/relays.md describes it."""
    raw = lambda text: __import__("base64").b32decode(text.upper() + "====")
    return sorted(relays, key=lambda r: hashlib.sha256(raw(r.address.split("/")[1]) + raw(node.ready["device"])).digest(), reverse=True)

relays, phone = [Relay(f"relay{i}") for i in range(3)], Node("phone")
old = rank(phone, relays)[2]  # as for one device in three
ann = Node("ann", "--relay", old.address)
phone.stop(), phone.start("--relay", old.address)
ann.create("club"), ann.admit(phone, "club")
time.sleep(12)  # its tickets are filed at the relay by now
phone.stop()
for name in set(os.listdir(phone.dir)) - {"device.key"}:
    path = f"{phone.dir}/{name}"
    shutil.rmtree(path) if os.path.isdir(path) else os.remove(path)
phone.start(*(f for r in ([old] if CONTROL else relays) for f in ("--relay", r.address)))
write = lambda: outcome(phone.sql("club", "INSERT INTO t VALUES (1)"))
until(lambda: write() == "ok", 45)
got = write()
print(f"expected: the device finds its strand at one of its relays, and its write is ok; got: {got}")
sys.exit(got != "ok")
