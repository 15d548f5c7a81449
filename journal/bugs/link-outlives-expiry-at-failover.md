# An expired link admitted a device after a change of leader

A model found it by reading, and a test then showed it.

**How it showed.** The voters' clocks were set back after a link was made. Once its day was over the leader crashed, and the next one let it in.

**Cause.** Only the leader timed links by its monotonic clock, and each tenure began afresh.

**Fix.** Every voter times a link from when it applies it, which is never too early, and goes on from there when it leads.

A voter that has restarted since knows no better than its wall clock. If that is the new leader and most clocks are wrong, nothing that it can read tells an hour from a day.

**Cost.** None.

**Test.** `TestALinkExpiresUnderANewLeaderThoughEveryClockHasGoneBack`.
