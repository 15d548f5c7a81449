# A start while syncs failed showed commits that a power cut took back

A model found it, testing voters and failed syncs, in [an earlier fix](failed-sync-then-restart-loses-commits.md).

**How it showed.** Stale reads gave position 5 while a sync failed, 6 after a restart, and 5 after a power cut.

**Cause.** Readers were shown all that the start had replayed, including a last write that it could not sync.

**Fix.** If the pulse vouches for all but that write, and its sync fails again, readers get the state from before it until the disk has taken it. The entries are still applied, so that the replica and its log agree. Hiding every write that the pulse doesn't vouch for would be wrong: the pulse is never synced, so after a power cut it may lack one that was shown.

**Cost.** **One case stays open.** If a power cut takes just the pulse's last line, and syncs fail from the moment that the machine is back, reads lack that one write until the disk works. The files look the same in both cases.

**Test.** `TestAPositionOutlastsARestartWhileSyncsFailAndAPowerCut`. `TestASyncedWriteIsShownThoughSyncsFailAfterAPowerCut` is expected to fail.
