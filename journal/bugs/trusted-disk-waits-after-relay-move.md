# A trusted disk waits after its strand has changed relays

A model found this, in the part `core`.

**How it showed.** A host with `--trust-disk` was off while its strand moved to a new relay. It booted while another of three was away, and commits stopped until that one came back, or until `vouch`.

**Cause.** No relay that answers has its mark. That puts even a trusted disk in doubt, since the mark may have been one that accused it.

**Fix.** A reader proposed that a missing mark should count only at a relay where the disk has filed before. That ends this wait. It also passes a disk that went on after the move and was put back to before it, if the new relay has lost its mark, and that loses a commit. [The two runs look the same](../restarts.md#two-waits-that-stay).
The manual promises nothing for a trusted disk that is old, so the rule is allowed. We first left it out, for the sake of that catch. It is now built: whoever runs with the flag has asked not to wait, and the catch stays at every relay where the disk had filed.

**Cost.** None so far.

**Test.** `TestATrustedDiskVotesThoughItWasOffWhileTheRelayChanged`. `TestATrustedDiskWithNoMarkWaitsForTheOthers` has the catch that stays.
