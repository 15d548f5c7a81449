# `RETURNING` gave its columns twice beside a temporary table

A model found this, in the part `embed`.

**How it showed.** Once a transaction had made a temporary table, `UPDATE … RETURNING balance` on a lasting one gave `[95, null]`. A client that keys its rows by name showed `null`.

**Cause.** Such a statement is compiled twice, to learn whether it writes to the strand, and each time its columns were appended to the same list. The last release did that only for a statement that defines or names the temporary schema.

**Fix.** Compiling starts the list afresh. All else that it gathers is a set.

**Cost.** None.

**Test.** `TestReturningGivesItsColumnsOnceBesideATemporaryTable`.
