# A folder that was backed up before its first copy read from the past

A model found this, in the part `ledger`.

**How it showed.** Such a folder was restored, and took its copy from a lagging voter. It answered stale reads at once, from before what the device had shown.

**Cause.** Any first copy was trusted, since it can't be older than what its disk has shown. But this disk wasn't the one that had joined.

**Fix.** The disk is recorded as verified at the redemption, and not when the copy arrives. A restored one must then reach a majority, like any other.

That alone left the test failing. A read was checked for a restore only if there was a replica as it began, and the copy could arrive while it waited. Such a read is now refused too.

**Cost.** A join that an earlier release began must reach a majority once more after its copy.

**Test.** `TestAFirstCopyFromALaggingVoterTakesNoReaderBack`.
