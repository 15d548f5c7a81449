#!/usr/bin/env python3
"""In a strand with one "foreign key mismatch" (its parent column has no unique index), any transaction with foreign keys off,
on any table, compares every child row with every parent row. Other members' writes wait meanwhile. 9df918d refused it at once.

Run: BIN=folder-of-programs python3 mismatch-stalls-writes.py [--control]. The control keeps the index.
"""
import threading, time
from rig import CONTROL, code, must, run

ROWS = 20000


def case(net):
    admin, ada = net.node("admin"), net.node("ada")
    admin.create("club", f"""CREATE TABLE account(code); CREATE UNIQUE INDEX by_code ON account(code); CREATE TABLE entry(account REFERENCES account(code));
        CREATE TABLE note(a); CREATE TABLE paid(a);
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < {ROWS}) INSERT INTO account SELECT i FROM n;
        INSERT INTO entry SELECT code FROM account""")
    if not CONTROL:
        must(admin.sql("club", "DROP INDEX by_code"))
    must(ada.join(admin.invite("club", "write")))
    must(ada.sql("club", "INSERT INTO paid VALUES (1)"))

    def migrate():
        began = time.monotonic()
        reply = admin.sql("club", "PRAGMA foreign_keys = OFF; ALTER TABLE note ADD COLUMN b", timeout=150)
        print(f"the migration: {code(reply) or 'committed'} after {time.monotonic() - began:.1f} s")
    migration = threading.Thread(target=migrate, daemon=True)
    migration.start()
    codes, longest = set(), 0
    while not codes or migration.is_alive():
        began = time.monotonic()
        codes.add(code(ada.sql("club", "INSERT INTO paid VALUES (2)", timeout=150)) or "committed")
        longest = max(longest, time.monotonic() - began)
        time.sleep(.2)
    print(f"the slowest of another member's writes took {longest:.1f} s")
    return ["committed"], sorted(codes) + ["too slow"] * (longest > 10)


run(case)
