# `recover` put an older copy over a replica with one bad page

A model found this, in the part `backups`.

**How it showed.** One byte rotted on an only voter. `recover` installed a member's older pages, failed as they were older than the log, and left twenty payments neither in the strand nor in a file.

**Cause.** Any donor counted as better than a damaged replica, whatever their indexes.

**Fix.** The replica's bad pages are first fetched by their digests, from any member that has the same ones, and it keeps its state. If nobody has them, and the log doesn't lead on from the donor's copy, the replica is saved as an abandoned one first.

**Cost.** One more read of every page.

**Test.** `TestARecoveryKeepsTheCommitsOfItsOwnDamagedReplica`.
