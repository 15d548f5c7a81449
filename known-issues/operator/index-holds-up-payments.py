#!/usr/bin/env python3
"""While an admin indexes a table of 4 million rows, another member's payment, to another table, waits about a second.

--rewrite: the migration copies a table of 2 million rows and indexes the copy, and the payment waits for all of that.
--control: there is no migration.
"""
from concurrent.futures import ThreadPoolExecutor
from lib import *

ROWS, MIGRATION = 4_000_000, "CREATE INDEX by_a ON old(a)"
if "--rewrite" in sys.argv:
    ROWS, MIGRATION = 2_000_000, "CREATE TABLE new AS SELECT * FROM old; DROP TABLE old; ALTER TABLE new RENAME TO old; " + MIGRATION

with Lab() as lab, ThreadPoolExecutor() as pool:
    ada, bob = lab.node("ada", relays=[lab.relay()]), lab.node("bob")
    ada.must("create", "club")
    ada.admit(bob)
    ada.must("sql", "club", f"CREATE TABLE pay(a); CREATE TABLE old AS SELECT value * 7919 % 1000003 AS a FROM generate_series(1, {ROWS})", timeout=300)
    bob.must("sql", "club", "INSERT INTO pay VALUES (1)")
    work = pool.submit(time.sleep, 5) if CONTROL else pool.submit(ada.must, "sql", "club", MIGRATION, timeout=300)
    longest = 0
    while not work.done():
        began = time.monotonic()
        bob.must("sql", "club", "INSERT INTO pay VALUES (1)", timeout=300)
        longest = max(longest, time.monotonic() - began)
        time.sleep(.05)
    work.result()
    verdict("no payment waits 250 ms", f"{longest:.2f} s", longest < .25)
