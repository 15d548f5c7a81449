# A lagging voter copied a busy strand again and again

A model found it, testing the core (`core`).

**How it showed.** On a link of 1 MB/s, under writes of 0.65 MB/s, a voter that had been stopped for 75 s made copy after copy and never voted.

**Cause.** A copy holds on to its donor's log, but a voter then asked the leader for the entries, and that had trimmed them.

**Fix.** A voter takes the donor's log after the pages, as any other device does. The log already keeps whatever a former voter has acknowledged. Holding the leader's log instead would have let one slow voter fill its disk.

**Cost.** Entries that come this way lack their results, like those of a device that has only just become a voter.

**Test.** `TestAVoterWhoseCopyOutlastsTheLeadersLogGoesOnByTheDonors`.
