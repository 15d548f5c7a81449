# An only voter's first call after a restart got `no_quorum`

A model found this, in the part `voter-fixes`. It came with [receipts](../receipts.md).

**How it showed.** At round trips from 0.8 to 1.8 s to the relay, every first read or write after a start was refused after 4 s.

**Cause.** The voter greets its relay, reads its last mark twice, and has a mark taken for its first entry. That is longer than a search for a quorum.

**Fix.** It says that it waits for a relay, and the search then counts from its last such answer. A majority is there, so the promise of a refusal within 5 s is not at stake, [unless the relay then accuses the disk](refusal-comes-late-at-a-distant-relay.md).
Sparing the first entry its receipt would be quicker. But that entry commits any that the last run had synced and not yet had witnessed.

**Cost.** On real processes that call takes 5 s for a read and 7.5 s for a write at 0.8 s, and 12 s for a write at 1.8 s. A device of an earlier release is still refused.

**Test.** `TestAnOnlyVotersFirstCallAfterARestartWaitsForADistantRelay`, and the courier's transcript `relay.txt`.
