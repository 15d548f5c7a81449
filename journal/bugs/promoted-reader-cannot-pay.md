# A reader that had been granted `write` couldn't pay until its replica caught up

Two models found it, testing the core and the clients (`core`, `clients`). No release had it.

**How it showed.** A member with `read` was granted `write` while its phone slept. On a metered network, or with a full disk, the copy stood still, and every batch failed as `catching_up`.

**Cause.** The device believed its old roster, ran the batch as a fresh read of its replica, and returned that read's refusal without asking the leader.

**Fix.** A reader's batch that may write is first tried as a remote read. A real write fails there at once, and goes to the leader.

**A wrong guess.** Both testers proposed to run all such batches as remote reads, as the manual said. `TestNoAnswerButACommitIsAheadOfTheNextStaleRead` then failed: the next stale read went back. So the answer still comes from the replica, and the manual says so.

**Cost.** One more round trip for a reader's migration that has nothing to do.

**Test.** `TestAReaderThatMayNowWritePaysWithoutWaitingForItsReplica`.
