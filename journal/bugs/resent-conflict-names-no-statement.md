# A conflict that was sent again named no statement

A model found it by reading.

**How it showed.** If a conflict's verdict was lost on its way, the second answer said only that something had changed.

**Cause.** The leader stored only a conflict's code, since a contended strand has many and every replica gets them.

**Fix.** It stores the statement's number too.

**Cost.** Two bytes for each conflict until its device has confirmed it.

**Test.** `TestAConflictThatIsSentAgainNamesItsStatement`.
