#!/usr/bin/env python3
"""A device that has joined, but sleeps before its copy is whole, never finds the strand again if the voters change meanwhile.
The founder invites it, then moves the strand to three hosts, and goes offline. --control: the copy is whole before the device sleeps."""
from lib import *

relay = Relay("relay", "--bandwidth", "20Mbit")
founder, phone = Node("founder", "--relay", relay.address), Node("phone", "--relay", relay.address)
hosts = [Node(f"host{i}", "--host", "--relay", relay.address) for i in range(3)]
founder.create("club")
founder.must("POST", "/strands/club/sql", {"sql": "INSERT INTO t VALUES (randomblob(4000000))"})
founder.admit(phone, "club", no_wait=not CONTROL)
time.sleep(.3)
phone.stop()
for host in hosts:
    founder.must("POST", "/strands/club/hosts", {"address": host.ready["host_address"]})
voters = sorted(h.ready["device"] for h in hosts)
until(lambda: sorted(founder.must("GET", "/strands/club")["storage"]) == voters, 60) or broken("the hosts did not take over")
founder.stop()
phone.start("--relay", relay.address)
write = lambda: outcome(phone.sql("club", "INSERT INTO t VALUES (1)"))
until(lambda: write() == "ok", 45)
got = write()
print(f"expected: the member finds the three hosts, and its write is ok; got: {got}")
sys.exit(got != "ok")
