# An emptied only voter didn't find its strand, though members had copies

A model found this, in the part `voters`.

**How it showed.** The founder kept its key and lost the rest. It listed no strand, so it could not `recover`. With no other admin and no recovery key, nobody could.

**Cause.** An only voter filed no ticket, and `recover` asked only voters for a first copy.

**Fix.** Its ticket now names the four devices with copies that joined first. `recover` starts from one of them, asks all whom that copy lists, and says whose word it has gone on. A strand with no other copy still gets no ticket.
Taking the copy from whoever calls would need no list, but a removed device could then supply the strand. The price is up to 136 bytes in a ticket, and that one of those four must be running.

**Cost.** That ticket, which an only voter didn't file before.

**Test.** `TestAnEmptiedOnlyVoterRecoversFromAMembersCopy`.
