# A restored host kept the strands that had replaced it

A model found this, with the test of [random faults in a pool](../../tests/pools/rules_test.go): in 5 seeds of 16.

**How it showed.** A host was replaced while it was off, and came back from a backup. It listed those strands as removed, and kept them until it needed the room.

**Cause.** A restored host doesn't trust its folder's word that it was removed, since it may have been added again. It didn't trust the voters' word either.

**Fix.** A removal that it has heard of since it started counts.

**Cost.** None. If it restarts between hearing and deleting, it keeps the copy as before.

**Test.** `TestARestoredHostDeletesTheStrandsThatHaveReplacedItMeanwhile`.
