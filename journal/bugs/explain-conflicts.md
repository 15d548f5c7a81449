# `EXPLAIN` on a virtual table conflicted

A model found it by reading, and a test repeated it.

**How it showed.** A transaction that wrote, and had listed a statement's bytecode, got a conflict.

**Cause.** The listing holds the table's address in its connection's memory.

**Fix.** The leader doesn't compare bytecode. It still compares `EXPLAIN QUERY PLAN`.

**Cost.** None.

**Test.** `TestExplainingAQueryOfAVirtualTableCausesNoConflict`.
