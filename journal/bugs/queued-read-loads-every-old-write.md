# A read with queued writes loaded every write that had not been dismissed

A model found this, in the part `phones`.

**How it showed.** After 150 photos had committed, five live queries of one row took 1,588 MB.

**Cause.** The outbox was listed with all its programs, before those that the replica had were left out.

**Fix.** The list has no programs. Each is loaded as it runs, and the read begins again if its write has been dismissed meanwhile. The same case takes 84 MB.

**Cost.** One more look-up for each write that runs. `Outbox` still returns every write's statements, as its callers expect.

**Test.** `TestAReadWithQueuedWritesLoadsNoneThatTheCopyHas`.
