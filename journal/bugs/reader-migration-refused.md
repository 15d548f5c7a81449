# A reader's batch was forbidden while its device didn't know that it was a reader

A model found it, reviewing the fix that keeps readers' queries out of the log (`review-d`). No release had it.

**How it showed.** `CREATE TABLE IF NOT EXISTS t(a); SELECT a FROM t` was refused with "run it as a read" during a reader's first copy, and on a device with no copy whose member had been granted less.

**Cause.** The device chose between a read and a commit by its own roster, which may be absent or old. The leader refused by the true one.

**Fix.** A batch that the leader refuses for this reason runs as a remote read. So a reader whose read failed for a passing reason is no longer told `forbidden` either.

**Cost.** One more round trip, until the device learns of the grant.

**Test.** `TestAReadersBatchRunsBeforeItsDeviceKnowsOfTheGrant`.
