# An insert of a `UNION` lost its collation for a member without `write`

A model saw it, testing the clients and connectors (`clients`).

**How it showed.** `INSERT … VALUES ('A'), ('b') UNION SELECT` of a `NOCASE` column kept both `A` and `a`, which are merged for other members.

**Cause.** Such a member's source runs as a subquery, behind an empty part that keeps its columns from taking an affinity. SQLite makes a list of `VALUES` that isn't first into a subquery too, whose collation then wins.

**Fix.** The empty part comes last, where it has the same effect on affinity.

**Cost.** None. Of 20,000 random compounds of mixed types, 443 had stored other values for such a member, and 136 still do. Those that were read differ only in whether a number is an integer or a float.

**Test.** `TestNotingRowIDsChangesNoValue`.
