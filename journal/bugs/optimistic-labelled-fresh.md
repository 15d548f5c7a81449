# An optimistic transaction was labelled fresh as its device's copy arrived

`strandlab faults` found it, and the checker was changed to excuse it. A model that was judging changed tests traced it to the product.

**How it showed.** A device with no copy began an `Optimistic()` or `Chained()` transaction, and then called `FetchCopy`. The first read had `Stale` false and `strand_stale()` 0, where the manual says that such reads are stale. The rows were right.

**Cause.** `beginOnCopy` moves a transaction that has shown nothing from a voter to the new copy by a fresh read. Unlike `beginFresh`, it kept that read's label.

**Fix.** It takes the label of its level, and the checker again demands that.

**Cost.** None. No release had it.

**Test.** `TestATransactionThatMovesToANewCopyHasItsLevelsLabel`.
