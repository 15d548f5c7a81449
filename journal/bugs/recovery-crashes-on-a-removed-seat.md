# `recover` crashed the node if the log ended in a seat's removal

A model found this, in the part `hosts`, when a new test of a pool's recovery crashed in about one run of 30.

**How it showed.** The pool's keeper was giving up its seat as it stopped. Its `recover` then ended the process with a nil pointer. Any recovery did so that adopted a removal which its replica had not applied. No release had the bug.

**Cause.** To list a removed seat as departed, the code had begun to read the strand's level from the roster. A recovery's draft shared that code, and passed no roster.

**Fix.** The draft passes the roster of the snapshot beneath it.

Cost: none.

**Test.** `TestADraftTakesTheRemovalOfASeat`.
