# Copying an R*Tree's rows to a temporary table could conflict

A model found this, in the part `devices`.

**How it showed.** `INSERT INTO scratch SELECT … FROM places` made a transaction that wrote nothing lasting fail with `conflict`.

**Cause.** R*Tree prepares writes of its own when it is first used, and those were counted as the statement's. Only a temporary definition was compiled again to be rid of them.

**Fix.** So is any write in a transaction that has temporary objects. That costs those a second compilation.

**Test.** `TestCopyingAMapToATemporaryTableNeverConflicts`.
