#!/usr/bin/env python3
"""A node with one core is flooded with reads. Queueing a write must still succeed. --control: no flood."""
import collections, threading
from lib import *

with Lab() as lab:
    node = lab.node("node", start=False)
    node.prefix = ["env", "GOMAXPROCS=1"]
    node.start().must("create", "club", "--as", "me")
    node.must("sql", "club", "CREATE TABLE t(x)")
    end, answers = time.time() + 10, collections.Counter()
    def flood():
        while time.time() < end:
            node.http("POST", "/v1/strands/club/sql", {"sql": "SELECT sum(value) FROM generate_series(1, 50000)", "read": "stale"})
    def queue():
        answers[code(node.http("POST", "/v1/strands/club/outbox", {"sql": "INSERT INTO t VALUES(1)"})) or "queued"] += 1
    threads = [threading.Thread(target=flood) for _ in range(0 if CONTROL else 400)]
    [t.start() for t in threads]
    for _ in range(30):
        time.sleep(.2)
        threads.append(threading.Thread(target=queue))
        threads[-1].start()
    [t.join() for t in threads]
    verdict({"queued": 30}, dict(answers))
