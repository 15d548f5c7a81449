# A script that runs in parts can store 0 for `last_insert_rowid()`

A model found this, in the part `fixes`, while testing other fixes.

**How it showed.** An oversized Hrana script stored 0 for `last_insert_rowid()` or `changes()`, or failed halfway.

**Cause.** `RecallsAcross` exempted triggers, knew nothing of the schema that was already there, and took every `INSERT` to set a row id.

**Fix.** Any statement may run a trigger, view or default, so a definition that calls such a function counts for every statement. The node reads the schema from a voter first. Only an `INSERT … VALUES` that can't be skipped counts as setting a row id.
The script's own definitions count from its start, or a keyed repeat, which finds them in the schema, would be refused after the first attempt had run.

**Cost.** One remote read for a script that is too large. More such scripts are refused whole, as `too_large`. Carrying the values from part to part would have refused none, but needs a new kind of step at the leader.

**Test.** `TestAScriptMayRecallThroughTheSchemaOrPastAnInsertOfNoRow` and `TestALargeScriptStaysWholeIfAnEarlierTriggerRecalls`.
