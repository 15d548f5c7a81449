# With no majority, writes were refused as `overloaded`

A model found it, checking a record of clients' requests (`record`).

**How it showed.** A device was overloaded when its only voter died. For the whole outage, about 78 of 100 writes at ten a second were told that they were too fast for the strand.

**Cause.** Each early refusal from a standing line kept it standing for another second. With no leader the line never drains, so each refusal justified the next.

**Fix.** A transaction is refused early only while the device has proof of a quorum from the last second, which is also what it needs to leave. The other choice, to let only shedding extend the time, would have ended strict spells early under a true overload.

**Cost.** In an outage such writes wait their four seconds for `no_quorum`, as all others do.

**Test.** The last story of `internal/commit/courier/testdata/overload.txt`.
