#!/usr/bin/env python3
"""A phone with no copy reads in a transaction, then sends a 1.5 MB argument at 1 Mbit/s. With no fault, the voter drops its session
while the argument crosses, so it is sent twice and ends in snapshot_expired if anything that was read has changed.

The control sends 0.5 MB.
"""
from slow import *


def check(founder, phone):
    founder.sql("CREATE TABLE u(x)")
    phone.sql("SELECT 1")
    phone.up.rate = phone.down.rate = 125000
    phone.up.delay = phone.down.delay = 0.03
    s, size = Stream(phone), 500000 if CONTROL else 1500000
    s.run("BEGIN")
    assert s.run("SELECT count(*) FROM u") == [[0]]
    founder.sql("INSERT INTO u VALUES (1)")
    r = s.send({"type": "execute", "stmt": {"sql": "SELECT length(?), count(*) FROM u", "args": [{"type": "text", "value": "x" * size}]}})[0]
    return verdict([[size, 0]], r.get("error") or rows(r["response"]["result"]))


run(check)
