#!/usr/bin/env python3
"""The voters share a relay of 1 Mbit/s. While a write of 1 MB crosses it, another member's payment waits for seconds.

--control: the write is of 1 KB.
"""
from concurrent.futures import ThreadPoolExecutor
from lib import *

with Lab() as lab, ThreadPoolExecutor() as pool:
    relay = lab.relay("relay", "--bandwidth", "1Mbit")
    ada, bob = (lab.node(name, "--relayed-only", relays=[relay]) for name in ("ada", "bob"))
    hosts = [lab.node(name, "--relayed-only", "--host", relays=[relay]) for name in ("h1", "h2")]
    ada.must("create", "club", *(x for h in hosts for x in ("--host", h.address)))
    until("three vote", lambda: len(ada.voters()) == 3, 60)
    ada.admit(bob)
    ada.must("sql", "club", "CREATE TABLE pay(a); CREATE TABLE big(a)")
    bob.must("sql", "club", "INSERT INTO pay VALUES (1)")
    work = pool.submit(ada.cli, "sql", "club", f"INSERT INTO big VALUES (randomblob({1000 if CONTROL else 1000000}))")
    longest = 0
    while not longest or not work.done():
        began = time.monotonic()
        if code(reply := bob.http("POST", "/v1/strands/club/sql", {"sql": "INSERT INTO pay VALUES (1)"})):
            print(reply)
        longest = max(longest, time.monotonic() - began)
        time.sleep(.05)
    print(work.result())
    verdict("no payment waits 3 s", f"{longest:.1f} s", longest < 3)
