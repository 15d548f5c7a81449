# One creator could fill a host with abandoned histories

A model found this, in the part `operate`.

**How it showed.** A creator that was held to 10 MB recovered its 8 MB strand three times. The host saved a file each time, and another creator's strand then got `disk_full`.

**Cause.** The files counted against the host's total and no creator, and nothing bounded their number.

**Fix.** The host can't refuse to save one, but each needs a new enlistment. It refuses that while the creator's files exceed its share, so one creator takes about twice its share at most.

Charging them to the share itself was dropped: a strand over half the share could not come back after one honest recovery.

Cost: such a creator waits for the host's operator to delete the files.

**Test.** `TestACreatorsAbandonedFilesKeepItsNextStrandOut`.
