# A payment was called rejected beside its restored rows

A model found this by reading the code of keys and the outbox.

**How it showed.** A direct write committed unheard, a recovery lost it, and the restore of an export brought it back. Its doubt said that it had never committed. So did a key that was withdrawn between the recovery and the restore.

**Cause.** An export speaks only of queues and keys. And the strand took over only the keys that were free.

**Fix.** A doubt that is open when its device leaves a history is `maybe_undone` once a file from another history is restored, even if it had been rejected meanwhile. A file's key replaces a rejection.

**Cost.** Such a doubt may be `maybe_undone` though it never committed.

**Test.** `TestADirectWriteInDoubtIsNotCalledRejectedBesideItsRestoredRows` and `TestAKeyThatIsWithdrawnBeforeItsRowsAreRestoredIsNotCalledRejected`.
