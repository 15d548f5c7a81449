#!/usr/bin/env python3
"""Deleting 5,000 of 100,000 rows from a search index runs out of time, since each word is erased from its page by itself.

--control switches secure-delete off.
"""
from lib import *

with Lab() as lab:
    server = lab.node("server")
    server.must("create", "club")
    server.must("sql", "club", "CREATE VIRTUAL TABLE notes USING fts5(body)")
    if CONTROL:
        server.must("sql", "club", "INSERT INTO notes(notes, rank) VALUES ('secure-delete', 0)")
    words = " ".join(f"word{n}" for n in range(60))
    for _ in range(20):
        server.must("sql", "club", f"INSERT INTO notes SELECT '{words} ' || value FROM generate_series(1, 5000)")
    verdict(None, code(server.cli("sql", "club", "DELETE FROM notes WHERE rowid % 20 = 0")))
