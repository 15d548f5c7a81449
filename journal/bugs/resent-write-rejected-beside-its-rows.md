# A queued write said `rejected` beside the rows that a restore had brought back

The seeded test of [the worst day](../recovery-rules.md) found this, in one of its first 300 seeds.

**How it showed.** A phone followed a chosen history, which rejected a write that the other had committed. The admin then restored the other's file. The outbox still said `rejected`, so its user would pay again.

**Cause.** Only the leader compared a write with restores, and only as it judged it.

**Fix.** The outbox notes the last restore that the leader had ruled out. After a later one from another history, the write is `maybe_undone`.

**Cost.** It is so even if that file lacks it.

**Test.** `TestAResentWriteIsCalledRejectedOnlyIfNoRestoreMayHoldIt`.
