# An only voter that stopped after its relay couldn't be moved

A model found this, in the part `ops`.

**How it showed.** A relay and a strand's only voter were stopped in that order, and both folders were copied to another disk. The voter needed `recover`.

**Cause.** A copy of an only voter goes on if a relay's mark says that the original stopped there. That last mark couldn't be filed.

**Fix.** The folder records a stop in good order too. With that, any mark that the copy descends from will do, since it shows that the original has filed none since.

**Cost.** A backup that was made out of the relays' reach passes for a move if all the original's later work was out of their reach too. That was already so for a backup made within it.

**Test.** `TestAnOnlyVoterThatStoppedOutOfItsRelaysReachCanBeMoved`.
