# A keyed write whose number had shifted far committed twice

A model found it by reading, and a test then showed it.

**How it showed.** In a strand of mixed releases, a write committed under an older leader as its request's 40th. In the repeat it was the second, and committed again.

**Cause.** To spare a long request a pass over all its rows for each write, the leader looked only within 16 numbers. It also stopped at 4,096 rows, and took those for all.

**Fix.** It reads every number once, and remembers that a key has no row without places until one is written. A write whose key has more rows than were read doesn't run.

**Cost.** One pass for each keyed request of several writes, and again after the leader has been idle. That is less than the 33 lookups for each write.

**Test.** `TestAWriteFindsItsRowHoweverFarItsNumberHasShifted`.
