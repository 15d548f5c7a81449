# An idle phone with no copy forgot a relay's successor

A model found it, testing membership and the network (`network`).

**How it showed.** The phone ran while the retired relay did, and was restarted after that had gone. It got `no_quorum` from then on.

**Cause.** A successor was kept only in memory, and an idle device with no copy asks no voter for the list.

**Fix.** Every device that doesn't vote, a browser too, saves a successor as a hint within five seconds of reaching it.

**Cost.** Each running device looks at its relays' states every five seconds, as storage did.

**Test.** `TestAnIdlePhoneWithNoCopyRemembersASuccessor`, and `TestAnIdlePhoneRemembersASuccessor` for the device that a browser runs.
