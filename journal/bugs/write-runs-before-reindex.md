# After the upgrade, writes ran before stale indexes had been rebuilt

A model found it, testing the upgrade from the second release on the real programs.

**How it showed.** Just after the upgrade a `UNIQUE` index on decimal arithmetic took a duplicate, and an `UPDATE` or `DELETE` skipped rows.

**Cause.** [The scrub](../scrub.md) took one step with each batch, so a write could reach an index before the step that rebuilt it. It also left out large indexes, and most of [what has changed in SQLite](../changed-results.md).

**Fix.** The leader runs no job until it has checked each index that may be stale against its table. It rebuilds only those that differ. A folder whose scrub had ended under an unreleased version is checked too.
A later step of the scrub that is short of disk or memory had every write refused, each time. It is now put off for a minute.

**Cost.** Writes wait for the check, once: 13 s for a table of two million rows, on a busy machine. A strand with no such index doesn't wait. The `scrub` row has 16 more bytes.

**Test.** `TestIndexesAreCheckedBeforeAnyJobAndAgainAfterAShortage`, `TestAScrubThatIsShortOfRoomHoldsUpNoWrite`, `TestAScrubRebuildsIndexesWhoseFunctionsHaveChanged` and `TestAScrubRebuildsOnlyStaleIndexesAndLargeOnesToo`.
