#!/usr/bin/env python3
"""A device that has only its key left never finds its strand if the voters changed while it was off, as its ticket holds no secret to look under.
The founder moves the strand to three hosts, and goes offline. --control: the device keeps its folder."""
from lib import *

relay = Relay("relay")
founder, phone = Node("founder", "--relay", relay.address), Node("phone", "--relay", relay.address)
hosts = [Node(f"host{i}", "--host", "--relay", relay.address) for i in range(3)]
founder.create("club"), founder.admit(phone, "club")
time.sleep(12)  # its tickets are filed at the relay by now
phone.stop()
for host in hosts:
    founder.must("POST", "/strands/club/hosts", {"address": host.ready["host_address"]})
voters = sorted(h.ready["device"] for h in hosts)
until(lambda: sorted(founder.must("GET", "/strands/club")["storage"]) == voters) or broken("the hosts did not take over")
founder.stop()
for name in [] if CONTROL else set(os.listdir(phone.dir)) - {"device.key"}:
    path = f"{phone.dir}/{name}"
    shutil.rmtree(path) if os.path.isdir(path) else os.remove(path)
phone.start("--relay", relay.address)
write = lambda: outcome(phone.sql("club", "INSERT INTO t VALUES (1)"))
until(lambda: write() == "ok", 45)
got = write()
print(f"expected: the device finds the three hosts, and its write is ok; got: {got}")
sys.exit(got != "ok")
