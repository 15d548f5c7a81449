# A recovery passed for lossless though it lacked an old leader's withdrawal

A model found this while it tested devices of mixed releases.

**How it showed.** The last entry of a leader of level 2 withdrew a key. An admin recovered without it, and the servers returned upgraded. They closed their history unasked, and the withdrawn payment committed.

**Cause.** Only a leader of level 3 marks a batch that ends a key.

**Fix.** Before the strand's rise, any batch that changed pages without a commit counts as one.

**Cost.** Around an upgrade, an admin may have to `choose` though nothing was lost.

**Test.** `TestAnyChangeByAnEarlierLevelMayHaveEndedAKey`.
