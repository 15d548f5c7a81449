#!/usr/bin/env python3
"""While an admin indexes a table of 3 million rows, another member's payment, to another table, waits for seconds.

--control: no index is made.
"""
from concurrent.futures import ThreadPoolExecutor
from lib import *

with Lab() as lab, ThreadPoolExecutor() as pool:
    ada, bob = lab.node("ada", relays=[lab.relay()]), lab.node("bob")
    ada.must("create", "club")
    ada.admit(bob)
    ada.must("sql", "club", "CREATE TABLE pay(a); CREATE TABLE old AS SELECT value * 7919 % 1000003 AS a FROM generate_series(1, 3000000)")
    bob.must("sql", "club", "INSERT INTO pay VALUES (1)")
    work = pool.submit(time.sleep, 5) if CONTROL else pool.submit(ada.must, "sql", "club", "CREATE INDEX by_a ON old(a)", timeout=300)
    longest = 0
    while not work.done():
        began = time.monotonic()
        bob.must("sql", "club", "INSERT INTO pay VALUES (1)", timeout=300)
        longest = max(longest, time.monotonic() - began)
        time.sleep(.05)
    work.result()
    verdict("no payment waits half a second", f"{longest:.1f} s", longest < .5)
