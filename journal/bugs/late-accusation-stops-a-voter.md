# A voter was found to have gone back only after its roll call had passed

A model found this, in the part `tests`.

**How it showed.** In the simulator's seed 700044, a rolled-back voter was confirmed by all three others. Nine seconds later one of them accused it. Another had died by then, so nobody could give it a new seat.

**Cause.** A fellow compared a voter's stamp with what it had seen only in Raft's messages, and two followers may exchange none until there is an election.

**Fix.** A roll call carries the stamp, and the answer any evidence against it. So the voter takes a new seat while all the others are known to be there. Ignoring a late accusation was dropped, since it may be of a copy that still runs.

**Cost.** About 50 bytes in a roll call.

**Test.** `TestARollCallTellsADiskThatItHasGoneBack`.
