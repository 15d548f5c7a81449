# A temporary table made from an R\*Tree was sometimes refused

A model found it, testing the clients and connectors (`clients`).

**How it showed.** It depended on whether the leader's connection had used that tree.

**Cause.** A tree prepares its own writes as it connects, and those were taken for the statement's.

**Fix.** The statement is compiled once more before it is refused.

**Cost.** None.

**Test.** `TestATemporaryTableCanBeTheFirstToUseAnRTree`.
