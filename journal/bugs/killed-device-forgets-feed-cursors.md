# A killed device forgot what its feed had given out

A model found this, in the part `engine-fixes`.

**How it showed.** A device with no copy was killed just after it gave out commits, and the strand was rolled back. Its consumer then skipped commits, with no error.

**Cause.** Its [record of those positions](../feed-cursors.md) was not synced.

**Fix.** It is synced before the commits are given out. Syncing only a tenure's first position, and leaving the span open after a crash, would refuse good cursors of every later tenure.

**Cost.** One sync for each answer that has new commits. On a hung disk the feed waits.

**Test.** `TestADeviceThatCrashesRemembersWhatItsFeedGaveOut`.
