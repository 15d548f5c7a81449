# Strands shared a short disk, and none caught up

A model found it, testing storage and replication.

**How it showed.** A voter had eight strands of 30 MB, and 70 MB to spare. Each was rewritten while it was away. It then filled its disk, and stayed behind in all eight.

**Cause.** Each append was judged alone. So every strand took some chunks of its large write, which only the write's last entry frees. Copies did the same with their new pages.

**Fix.** Strands [borrow the room](../turns-at-the-disk.md), and take turns if it is short. A copy that can't fit gives its pages back, and no longer fetches pages each second to throw them away.

**Cost.** On a short disk, a strand with over 3 MB to fetch may wait for another.

**Test.** `TestAVoterThatIsBehindWaitsItsTurnAtAShortDisk`, `TestStrandsTakeTurnsAtAShortDisk` and `TestACopyThatCannotFitGivesItsRoomBackAndWaitsForMore`.
