# A pool never replaced a host that was too full for commits

A model found this, in the part `pools`.

**How it showed.** A host with 40 MB free voted in nothing, and stayed `ok`. When a second host died, the strand stopped beside an empty one.

**Cause.** A report judged the disk by saving one record, for which the node's reserve always has room.

**Fix.** A host sends no report while its disk counts as full, so it fails as a dead one does.

**Cost.** None. A host that has room for its small guests and not for a large one is still `ok`.

**Test.** `TestAPoolReplacesAHostThatIsDownToItsReserve`.
