# Voters with full disks passed for absent

A model found this, in a review of [an earlier fix](full-voter-says-it-votes.md).

**How it showed.** Other files filled the disks of all three voters. Writes got `no_quorum`, saying that "0 of 3" had answered, and `doctor` advised bringing them online or a recovery.

**Cause.** A full voter said only that it didn't vote. The leader, which would have said `disk_full`, was never asked, and soon gave up the lead.

**Fix.** A voter's answer says that it is full. If a majority answers, and there is none without the full ones, a write gets `disk_full`. Reads still get `no_quorum`, but that and `doctor` name the cause.

**Cost.** One more field. The refusal takes a whole search, which is 4 s. Voters of earlier releases don't say it.

**Test.** `TestAWriteSaysWhetherTheVotersAreFullOrAway`.
