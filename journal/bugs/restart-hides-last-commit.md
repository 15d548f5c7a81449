# After a crash, a quiet strand never applied its last commit

A model found it, testing the core (`core`).

**How it showed.** All the voters were killed soon after a payment. Afterwards their stale reads, and every member that had not yet been fed, lacked it until someone wrote or read afresh.

**Cause.** The commit index is stored only with the next entries, so a restart replays all but the last. The group then stayed asleep, with nobody to say that it had committed.

**Fix.** A voter that knows of no leader, and has entries beyond its commit index, seeks one whenever it is probed. It probes itself as it starts, and subscribers probe before they follow. Storing each commit index would have cost every commit a write.

**Cost.** After a crash, the strands that were written in the last minute or so hold an election unasked.

**Test.** `TestTheLastCommitBeforeACrashIsAppliedUnasked`.
