# An insert into a temporary table gave no row id

A model found this, in the part `apps`.

**How it showed.** The reply had no `last_insert_id`.

**Cause.** The target was looked up in the main schema alone, and so taken for a view.

**Fix.** An insert's target is looked up in `temp` too.

**Cost.** None.

**Test.** `TestAnInsertIntoATemporaryTableGivesItsRowID`.
