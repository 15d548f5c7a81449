# A NULL row id was refused as chosen

A model found it, testing the SQL engine and the rules of membership (`rules`).

**How it showed.** A restricted member's `INSERT` of several rows with `NULL` ids was `forbidden` if a row was skipped, or a trigger deleted one.

**Cause.** The check took the automatic id for the last one plus 1.

**Fix.** It applies only to [ids that the statement gave](skipped-row-takes-ids.md).

**Cost.** As there.

**Test.** `TestARowIDIsJudgedByWhatWasGiven`.
