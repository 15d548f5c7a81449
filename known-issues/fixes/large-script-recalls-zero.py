#!/usr/bin/env python3
"""A Hrana script that is too large for one transaction runs in parts, though a part recalls another. It succeeds, and stores 0 for last_insert_rowid() or changes();
or it fails halfway. The same script stores what SQLite would when it is small (--control). Refusing it whole would do too."""
from rig import CONTROL, Stream, must, run

FILL = "" if CONTROL else "SELECT zeroblob(15e6);" * 5
SCHEMA = "CREATE TABLE p(id INTEGER PRIMARY KEY, u UNIQUE); CREATE TABLE w(k PRIMARY KEY) WITHOUT ROWID; CREATE TABLE t(x)"
TRIGGER = "CREATE TRIGGER g AFTER UPDATE ON p BEGIN INSERT INTO t VALUES (%s()); END; INSERT INTO p VALUES (7, 1);" + FILL + "UPDATE p SET u = 2"
CASES = {"no-row-id": ("INSERT INTO p VALUES (7, 1);" + FILL + "BEGIN; INSERT INTO w VALUES (1); INSERT INTO t VALUES (last_insert_rowid()); COMMIT", 7),
         "trigger-changes": (TRIGGER % "changes", 1), "trigger-row-id": (TRIGGER % "last_insert_rowid", 7)}


def case(net):
    node, wrong = net.node("admin"), {}
    for name, (script, value) in CASES.items():
        node.create(name, SCHEMA)
        failed = "error" in Stream(node, name).send({"type": "sequence", "sql": script})
        left = must(node.sql(name, "SELECT (SELECT count(*) FROM p), (SELECT x FROM t)"))["rows"][0]
        if left != ([0, None] if failed else [1, value]):
            wrong[name] = ("failed" if failed else "ok", left)
    return {}, wrong


run(case)
