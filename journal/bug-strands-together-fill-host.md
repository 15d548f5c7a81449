# Strands that grow at the same moment each take the same room

A model found this, in the part `disks`. It is fixed in part.

**How it showed.** Eight strands on one voter each wrote 20 MB at once, where one such write had room. The disk filled to the last byte, no write was answered, and no strand could delete.

**Cause.** A voter tells each strand of all its room, and a write was judged once, at its trial.

**Fix.** A write that is staged is judged again before each chunk, so it stops while there is still room. All eight may then be refused.

**Still open.** A write that compresses well is one small entry, and a voter can't refuse what its leader has proposed within its room. Six of eight such writes committed, and four of those strands could not delete until other space was freed. A host's quota is passed in the same way.
A voter would have to grant room to one write before the leader proposes it, and take the grant back if no entry follows. A claim that lapses by time, as the outbox's does, would refuse writes that follow one another and do fit.

**Test.** `TestAStagedWriteStopsOnceOthersHaveTakenTheDisk`. `TestStrandsThatGrowAtOnceShareAHostsRoom` is expected to fail.
