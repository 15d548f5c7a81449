# A host that joins a recovery doesn't save its log's last commits

A model found this, in the part `host-fixes`.

**How it showed.** The hosts crashed just after a payment, and an admin recovered without them. One returned, and its operator ran `join`, as `hosts add` advised. No `abandoned-*` file had the payment.

**Cause.** A leader acknowledges an entry before its followers hear that it is committed. A move judged the replica by what it had applied, and so found nothing to save. The same mistake was in two more places: a device that is admitted again judged so too, and a replica that did diverge saved only what it had applied.

**Fix.** Both judge by the end of the log (`AtLastStored`), and `Replica.Abandon` saves the state after the whole log. If the log's end is damaged, it saves what comes before.

The other ways of discarding a log were read. A recovery drops its own last entries only for a log that would win an election, which then has all that was committed. A follower's conflicting entries were never committed. A host's spare copy is one that a majority holds.

**Cost.** A voter can't know which of its last entries committed. So a deposed leader may save writes that nobody was told of, and answers `catching_up` until it has copied the recovery.

**Tests.** `TestAVoterThatFollowsARecoverySavesTheCommitsThatItHasOnlyStored`, and `TestAVoterWhoseStoredCommitARecoveryHasTakenSavesNoCopy`.
