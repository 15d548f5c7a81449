#!/usr/bin/env python3
"""With the `libsql` package, db.exec("PRAGMA foreign_keys=OFF; DROP TABLE IF EXISTS new_people") succeeds, and a rebuild in the next call deletes every child row.

The setting serves that one call, and nothing says so. libsql-client-go's pool does the same. The control sends the pragma alone, which is refused.
"""
from lib import *

NATIVE = {"X-Libsql-Client-Version": "libsql-remote-0.9.30"}
REBUILD = ["CREATE TABLE new_people(id INTEGER PRIMARY KEY, name TEXT NOT NULL)", "INSERT INTO new_people SELECT * FROM people",
           "DROP TABLE people", "ALTER TABLE new_people RENAME TO people"]


def check(net):
    ada = net["device-1"]
    ada.sql("CREATE TABLE people(id INTEGER PRIMARY KEY, name TEXT); INSERT INTO people VALUES (1, 'Ada');"
            "CREATE TABLE payments(payer REFERENCES people ON DELETE CASCADE, amount); INSERT INTO payments VALUES (1, 5), (1, 7)")
    steps = [{"stmt": {"sql": s}} for s in ["PRAGMA foreign_keys = OFF", "DROP TABLE IF EXISTS new_people"][:1 if CONTROL else 2]]
    answer = Stream(ada).send({"type": "batch", "batch": {"steps": steps}}, {"type": "get_autocommit"}, {"type": "close"}, headers=NATIVE)[0]
    refusal = answer.get("error") or answer["response"]["result"]["step_errors"][0]
    print("the pragma:", refusal or "ok")
    if not refusal:
        s = Stream(ada)
        print("the rebuild:", s.chain("BEGIN"), s.chain(*REBUILD), s.chain("COMMIT"))
    return verdict([[1, 5], [1, 7]], ada.sql("SELECT * FROM payments"))


main(check, devices=1, storage=1)
