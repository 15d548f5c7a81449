#!/usr/bin/env python3
"""A keyed pipeline has one write, and then a query of about 10 s. The last release committed the write and answered the query.
Now both get too_large. The control has no key."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from rig import *

SLOW = "WITH RECURSIVE c(x) AS (SELECT 1 UNION ALL SELECT x + 1 FROM c WHERE x < %d) SELECT count(*) FROM c"

with Lab() as lab:
    _, server = club(lab)
    used = lambda: sum(map(int, open(f"/proc/{server.process.pid}/stat").read().split()[13:15])) / os.sysconf("SC_CLK_TCK")
    before = used()
    sql(server, SLOW % 5e6)
    texts = ["UPDATE accounts SET balance = 1", SLOW % (5e6 * 10 / (used() - before))]
    headers = {"Strandline-Timeout": "120000"} | ({} if CONTROL else {"Idempotency-Key": "k"})
    reply = server.http("POST", "/strands/club/v3/pipeline", {"requests": [{"type": "execute", "stmt": {"sql": t}} for t in texts]}, headers, 130)
    print([r.get("error", "ok") for r in reply["results"]])
    verdict({"ada": 1, "ben": 1}, balances(server))
