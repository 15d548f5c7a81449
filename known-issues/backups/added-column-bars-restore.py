#!/usr/bin/env python3
"""A migration adds a column to a table of 40 MB, which rewrites no row, and by mistake deletes one payment. `undo` says to restore the
position before it. Both kinds of restore say that the rows which differ take over 32 MiB. The control's migration adds no column."""
import os, sys
sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)))
from rig import *

with Lab() as lab:
    ada, backup = lab.node("ada", relays=[lab.relay()]), lab.dir + "/before.db"
    ada.must("create", "club", "--keep-history", "30d")
    ada.must("sql", "club", f"{LEDGER}; {pay('ben', 30, 'eggs')}; CREATE TABLE messages(body)")
    for _ in range(4):
        ada.must("sql", "club", "INSERT INTO messages SELECT printf('%1000d', value) FROM generate_series(1, 10000)")
    before = ada.must("export", "club", backup)["position"]
    mistake = ada.must("sql", "club", ("CREATE TABLE seen(id)" if CONTROL else "ALTER TABLE messages ADD COLUMN seen") + "; DELETE FROM payments")["position"]
    say("undo:", ada.cli("undo", "club", str(mistake)))
    replies = [ada.cli("restore", "club", backup), ada.cli("restore", "club", "--at", str(before))]
    say(*replies)
    verdict([None, None], [code(r) for r in replies])
