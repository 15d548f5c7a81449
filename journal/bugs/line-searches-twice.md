# Transactions in line waited for two searches for a majority

A model found it with `strandlab faults`, seed 44004, at 2cb30b7.

**How it showed.** A payment on a contended phone got `no_quorum` after 5.05 s. Two that had begun earlier in the outage, which the checker doesn't time, took 6.2 and 7.25 s. It was not load: stale reads there took milliseconds.

**Cause.** The majority went at 1707.17 s, with a chain on its way. `sendChain` began the search that refuses those in line. At 1710.45 s the chain's last caller reached its deadline, which ended the delivery with no error, and so dropped the search.
The line's reads all returned in that millisecond, and their commits searched for 4 s more.

**Fix.** If a chain ends with no verdict while others are in line, `sendChain` waits for a read index, under the search that is already running.

**Cost.** One round trip for the line, after a chain whose callers all gave up.

**Test.** `TestTheLineWaitsForOneSearchThoughItsChainsCallersGiveUp`, which took 5.94 s without the fix.
