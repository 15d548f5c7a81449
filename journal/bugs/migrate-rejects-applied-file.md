# `migrate` said `rejected` of a file that had just been applied

A model found this, in the parts `record` and `browser`.

**How it showed.** Two devices migrated at once, or a browser repeated its own call. The loser's next read failed, and it reported its file as rejected.

**Cause.** After a rejection, the version is read again to see whether another attempt won. If that read failed, its error was dropped.

**Fix.** The call fails with the read's error, which says to try again. A browser's repeat turns that into `unknown_outcome`.

**Cost.** A file that is really at fault shows that only at the next try.

**Test.** `TestARejectionThatCannotBeExplainedIsNotBlamedOnTheFile`.
