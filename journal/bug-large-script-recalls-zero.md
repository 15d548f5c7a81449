# A script that runs in parts can store 0 for `last_insert_rowid()`

A model found this, in the part `fixes`, while testing other fixes. It is open.

**How it showed.** An oversized Hrana script stored 0 for `last_insert_rowid()` or `changes()`, or failed halfway.

**Cause,** by reading. `RecallsAcross` exempts triggers, and takes every `INSERT` to set a row id.

**Test.** `known-issues/fixes/large-script-recalls-zero.py`, which is expected to fail.
