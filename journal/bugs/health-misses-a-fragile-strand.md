# `/health` missed a fragile strand whose missing voter voted in another

A model found this, in the part `pools`.

**How it showed.** One of two strands outgrew a host. The other hosts gave 200, and stopping one of them stopped the strand.

**Cause.** A fellow that answered in one of three sampled strands counted as present in all.

**Fix.** Absence is kept for each strand. A node sends each fellow 64 digests of the strands that they share, and the fellow lists those in which it can vote, for the digests that differ. Three of any that it leaves out are probed before it is believed, or every move would show as a fault for a moment.

Having the fellow list only the strands in which it can't vote was dropped: it knows nothing of one that it has evicted or lost. Probing each strand would open thousands.

**Cost.** One call of 512 bytes to each fellow that shares over three strands. A fellow with an older program is judged by the samples alone.

**Test.** `TestHealthShowsTheOneStrandInWhichARunningFellowDoesNotVote`.
