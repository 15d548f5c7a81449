# A rolled-back only voter's first refusal came late

A model found this, in the part `mark-fixes`. It came with [the wait for a distant relay](only-voters-first-call-is-refused.md).

**How it showed.** An only voter booted from an old disk. At a round trip of 1.5 s to its relay, its first call got `no_quorum` after 7.7 s, where 5 are promised.

**Cause.** It went on saying that it waited for the relay, after the mark had stopped it. Each such answer began the search anew.

**Fix.** It then says that its disk is disowned, and the search counts from its own start again. Merely ceasing to say that it waits left 5.8 s at 1.8 s. Ending the extension at any answer without that word would refuse a sound voter that is about to lead.

**Cost.** None.

**Test.** `TestAnOnlyVoterThatItsRelayHasAccusedRefusesInTime`.
