# One slow clock made `--at` include later commits

A model found this, in the part `hosts`.

**How it showed.** `export --at` a time ten seconds before a deletion gave the state after it.

**Cause.** Records bore only the strand's time, which [may lag](slow-clock-commits-expired-write.md).

**Fix.** A record also says how late it may have been. A time between the two is refused, with a position to look near.

**Cost.** Such times must be given as positions. `log` and `datetime('now')` show the lagging time, which [can't be helped](../strand-time.md#what-two-clocks-cant-settle).

**Test.** `TestOneWrongClockOfTwoDoesNotBackdateTheHistory`.
