# A recovery that passed for lossless forgot a withdrawal

A model found this, in the part `members`.

**How it showed.** A key was withdrawn while the admin's laptop was off. The admin recovered with every commit, the old hosts returned and closed their history, and all followed unasked. The payment that was queued under that key then committed.

**Cause.** A withdrawal or a rejection takes no position, and the closing compared only commits.

**Fix.** A batch says if it has ended a key without a commit, and a recovery that lacks such a batch freezes the old history. An admin who chooses the recovery gives those outcomes up with it.

**Cost.** An admin may be asked to choose though no row differs.

**Test.** `TestARecoveryThatLacksOnlyAWithdrawalFreezesTheOldHistory`.
