# A trusted disk waits after its strand has changed relays

A model found this, in the part `core`. **It is open.**

**How it showed.** A host with `--trust-disk` was off while its strand moved to a new relay. It booted while another of three was away, and commits stopped until that one came back, or until `vouch`.

**Cause.** No relay that answers has its mark. That puts even a trusted disk in doubt, since the mark may have been one that accused it.

**No fix yet.** A reader proposed that a missing mark should count only at a relay where the disk has filed before. That ends this wait. It also passes a disk that went on after the move and was put back to before it, if the new relay has lost its mark, and that loses a commit. [The two runs look the same](../restarts.md#two-waits-that-stay).
The manual promises nothing for a trusted disk that is old, so the rule is allowed. We left it out because today that rollback is caught, and the wait needs one command.

**Cost.** None so far.

**Test.** `known-issues/core/trusted-disk-waits-after-relay-move.py` shows the wait, and `TestATrustedDiskWithNoMarkWaitsForTheOthers` what it protects.
