# A Unix time of 0 was read as the year -4713

A model found it, testing the clients and connectors (`clients`).

**How it showed.** So was any time in the first 62 days of 1970.

**Cause.** Small numbers were taken for Julian days.

**Fix.** An integer that would be a Julian day before the year 0 is a Unix time.

**Cost.** Those from 20 January to 4 March 1970 are still ambiguous, and are read as Julian days.

**Test.** `TestASmallIntegerIsAUnixTime`.
