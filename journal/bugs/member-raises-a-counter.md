# A member without `write` could raise an `AUTOINCREMENT` counter

A model found this, in the part `sql`.

**How it showed.** An upsert that did nothing, and called `strand_given_id(NULL)` 900 times, moved the counter from 1 to 500.

**Cause.** Each call of that function, which the engine puts around given row ids, allows one more id. A member's own text could call it too.

**Fix.** The authorizer refuses the function outside the form that the engine compiles. It cost nothing.

**Test.** `TestAMemberCannotCallTheFunctionThatNotesRowIDs`.
