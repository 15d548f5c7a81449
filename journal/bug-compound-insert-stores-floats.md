# A restricted member's compound insert stores integers as floats

A model found it while it tested other fixes to SQL. It is open.

**How it shows.** For a member without `write`, `INSERT … SELECT b UNION VALUES (1), (CAST(3 AS REAL))` stores 1.0, where anyone else's stores 1. Above 2⁵³ that loses digits.

**Cause.** Probably `notingSource`, which wraps such a member's source to note its row ids, and so gives a column the affinity of one arm. Other shapes of compound have been mended there. No fix has been tried for this one.

**Test.** `TestARestrictedMembersCompoundInsertKeepsItsIntegers`, which is expected to fail.
