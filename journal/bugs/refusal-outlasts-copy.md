# A phone with room to spare stood still for a minute

A model saw a phone stall with 260 MB free. Another repeated that on the programs.

**How it showed.** A strand grew by 290 MB and deleted it again. The phone [copied its way past that](refused-entry-stops-a-follower.md), and `doctor` found it up to date, but also full. It took no further commit for a minute.

**Cause.** A refused entry counts as a full disk for that long, or until another is taken. The copy left the refusal standing, and the feed offers nothing to a full disk.

**Fix.** New pages end the refusal.

A phone that really lacks the room was tried too: for one large insert, for many, and for an update of every row. `doctor` names the disk each time.

**Cost.** None.

**Test.** `TestAPhoneThatHasCopiedPastAWriteTooLargeForItFollowsAgainAtOnce`.
