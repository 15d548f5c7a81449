# A very large write killed a voter with little memory, at each start

A model found this, in a run with capped memory.

**How it showed.** A write of 490 MB killed a voter that was capped at 300 MB, and each start applied it again. A leader was killed as it tried the write, and a queued one came again.

**Cause.** Decoding a delta held its whole body, its parcel, the old pages and the new ones in memory. A leader never asked how much it had.

**Fix.** The decoder now reads the body a frame at a time, and keeps 8 MiB of old pages. An entry of over 64 MiB of pages goes straight into the page file as a checkpoint, with its parcel in free slots meanwhile.
In single runs of four writes of 480 MB, a follower's peak fell from between 1,044 and 1,551 MB to between 64 and 104. Copying the pages, [as a phone does](large-write-kills-phone.md), was the other option, but every follower would stop voting at once.

SQLite needs a leader's pages in memory. So the leader reads its limit as it starts, from `GOMEMLIMIT`, its control groups and the machine, and refuses a write that doesn't fit as `overloaded`. Voters name their memory to each other, and it passes the lead to one with more. Passing it to just anyone, once a minute, left a queued write waiting for minutes.

**Cost.** One more field from a voter with under 2 GB. A follower applies nothing else until those pages are on its disk, and for a while may use their size twice. A leader allows four times the pages that a write fills, so it refuses some that would just have fitted.
If all the voters are that small, such a queued write waits until it is cancelled.

**Later.** A leader judged each write alone, until they shared [one budget](../memory-budget.md). `recover` applied in memory the entries that may not have committed. Past a quarter of the limit, or 128 MiB, those pages now wait in a temporary file (`TestADraftKeepsToItsShareOfMemory`).

**A short disk.** A follower whose disk can't take the pages applies them in memory only if the filled ones fit in half of its limit, or in 128 MiB. It decodes the entry once to count them. Otherwise that strand stops on that device with `disk_full` until there is room, and the node's other strands go on.
Refusing the entry by its count of pages would refuse a large deletion too, whose blank pages take no memory, and which is how a short disk is freed.

**Tests.** `TestDecodingAWriteTakesLessMemoryThanItsPages`, `TestAHeavyEntryGoesStraightToTheDisk`, `TestAPowerCutDuringAHeavyEntryLosesNothing`, `TestAHeavyEntryThatTheDiskRefusesIsAppliedInMemory`, `TestALeaderRefusesAWriteThatItsMemoryCannotHold`, `TestTheLeadGoesToTheOneVoterWithMemoryForAWrite`.
`TestAHeavyEntryTakesLittleMemoryOnAShortDisk`. The peaks were measured without a cap.
