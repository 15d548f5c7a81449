#!/usr/bin/env python3
"""A banned device is to use another relay. A phone that is banned at two of three relays gets no_quorum for good, though it and the voter may use the third.

--voter: the voter is banned at three of four, moves to the fourth, and is looked for there by nobody.
--control: those relays are killed instead.
"""
from lib import *

VOTER = "--voter" in sys.argv
with Lab() as lab:
    relays = [lab.relay(f"r{i}") for i in range(3 + VOTER)]
    ada, bob = lab.node("ada", "--relayed-only", relays=relays), lab.node("bob", "--relayed-only")
    ada.must("create", "club")
    ada.must("sql", "club", "CREATE TABLE t(a)")
    ada.admit(bob)

    def homes():
        held = [r["address"] for r in ada.must("status", "club")["relays"] if r.get("reserved")]
        return [r for r in relays if r.address.startswith(tuple(held))]

    def shut(relay):
        relay.kill() if CONTROL else relay.must("relay", "ban", (ada if VOTER else bob).device)
    first = until("two reservations", lambda: len(h := homes()) == 2 and h)
    for r in first:
        shut(r)
    if VOTER:  # ada's own list of relays is in the order of its ranking
        order = [r["address"] for r in ada.must("status", "club")["relays"]]
        shut(next(r for a in order for r in relays if r.address.startswith(a) and r not in first))
    time.sleep(25)
    bob.stop(); bob.start()
    got = {}
    until(None, lambda: got.update(write=code(bob.cli("sql", "club", "INSERT INTO t VALUES (1)"))) or not got["write"], 40)
    verdict(None, got["write"])
