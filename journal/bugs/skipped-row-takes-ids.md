# A restricted member used up a table's row ids

A model found it, testing the SQL engine and the rules of membership (`rules`).

**How it showed.** It named the largest id in a row that `ON CONFLICT DO NOTHING` skipped. Nobody could insert into that `AUTOINCREMENT` table afterwards.

**Cause.** Ids were checked in the preupdate hook. SQLite raises the counter before it finds the conflict, and a skipped row never reaches the hook.

**Fix.** Such a member's `INSERT` runs in a form that passes each id through a function, so it is judged by what it gave. An id may not be beyond what the statement's rows could have been assigned. One that exists is still fine, as upserts need that.

The first attempt compared with the highest id inserted. A second row with `NULL` then took the id after the chosen one, and so excused it.
It also read every source through a subquery, which takes the affinity of its first part, and so stored a later part's integers as floats. Now `VALUES` is rewritten in place, and a compound starts with an empty part that has no affinity.

**Cost.** A statement that names the id column is compiled twice.

**Test.** `TestARowIDIsJudgedByWhatWasGiven` and `TestNotingRowIDsChangesNoValue`.
