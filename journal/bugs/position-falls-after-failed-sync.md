# A start while syncs failed showed commits that a power cut took back

A model found it, testing voters and failed syncs, in [an earlier fix](failed-sync-then-restart-loses-commits.md).

**How it showed.** Stale reads gave position 5 while a sync failed, 6 after a restart, and 5 after a power cut.

**Cause.** Readers were shown all that the start had replayed, including a last write that it could not sync.

**Fix.** If the pulse vouches for all but that write, readers get the state from before it until the disk has taken it. The entries are still applied, so that the replica and its log agree.
At first the pulse was not synced, so a power cut could take its last line, and a write that had been shown was then hidden. Now [it is synced](../synced-pulse.md) before anything is shown. The write is also hidden if the disk refuses to overwrite it, though a bare sync succeeds.

**Cost.** A second sync. One case [stays open](../synced-pulse.md#what-no-order-of-writes-can-do).

**Test.** `TestAPositionOutlastsARestartWhileSyncsFailAndAPowerCut`, `TestASyncedWriteIsShownThoughSyncsFailAfterAPowerCut` and `TestAWriteThatARestartCouldNotOverwriteIsNotShown`.
