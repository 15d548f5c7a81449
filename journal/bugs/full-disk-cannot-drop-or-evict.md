# On a full disk, dropping a busy strand freed nothing

A model found it, testing storage and replication.

**How it showed.** Another program took the rest of a disk while the log had records to write. `copy drop` and `guests evict --force` gave `unknown_outcome` at each try.

**Cause.** A checkpoint waited for room to sync the log, as the page file's one writer. Deleting the file, which would have made that room, waited for the writer.

**Fix.** Deleting doesn't wait for the writer. It closes the file for good, so the writer fails at its next use of it.

**Cost.** None.

**Test.** `TestPagesAreDroppedWhileTheirCheckpointWaitsForRoom`.
