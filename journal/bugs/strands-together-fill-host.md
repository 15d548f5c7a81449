# Strands that grow at the same moment each take the same room

A model found this, in the part `disks`.

**How it showed.** Eight strands on one voter each wrote 20 MB at once, where one such write had room. The disk filled to the last byte, no write was answered, and no strand could delete.

**Cause.** A voter tells each strand of all its room, and a write was judged once, at its trial.

**First fix.** A write that is staged is judged again before each chunk, so it stops while there is still room. That missed a write that compresses well, which is one small entry: a voter can't refuse what its leader has proposed within its room.

**Fix.** The leader already asked the voters for their room before any write of over 1 MB. It now says what size the write would bring, and a voter that has the room *grants* it: it names that room to no other strand.
A grant is a size to reach, not an amount, so applying the write uses it up, and writes that follow one another are not refused. The leader withdraws it if the write is refused, and it lapses after 30 s if the leader or the caller has gone.
Any message used to pass for the voter's answer, though it may have left before the question came. The answer is now marked.

**Cost.** Three bytes in each message between voters, and a whole round trip before a large write in a busy strand. Strands that share several voters may each be granted the room of a different one, and all be refused. Voters of earlier releases grant nothing.

**Limits.** A write of under 1 MB still goes by the room that was last named. The disk's margins and the quota's grace are there for those.

**Tests.** `TestAStagedWriteStopsOnceOthersHaveTakenTheDisk`, `TestStrandsThatGrowAtOnceShareAHostsRoom`, `TestBusyStrandsThatGrowAtOnceShareAHostsRoom`, `TestStrandsThatGrowAtOnceShareAVotersDisk`, `TestRoomThatWasKeptForAWriteIsFreeOnceThatHasEnded`.
