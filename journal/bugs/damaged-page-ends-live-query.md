# A live query ended for good at a fault that passed

A model found this, in the part `disk`.

**How it showed.** The first read of a rotten page ended its live query with `internal`, though the page was mended at once. A sort on a full disk ended one too.

**Cause.** It tried again only after `overloaded` and `catching_up`.

**Fix.** A statement that finds damage gives `catching_up`, as the next does. A live query also waits out `disk_full` and the system's errors, such as EIO. On a voter, a query that lacks room holds up none of its device's others.

**Cost.** Meanwhile the application has the last result, and no error.

**Test.** `TestTheFirstToReadADamagedPageWaitsForItsRepair`, `TestALiveQueryOutlastsADiskWithNoRoomForItsSort` and `TestALiveQueryThatAVoterHasNoRoomToSortHoldsUpNoOther`.
