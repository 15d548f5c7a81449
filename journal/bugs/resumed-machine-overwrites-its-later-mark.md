# A resumed machine overwrote the mark that accused it

A model found this, in the part `voter-fixes`.

**How it showed.** An only voter was resumed from a snapshot of its memory, after its relay had restarted in good order. It went on without an acknowledged commit.

**Cause.** A device files all its records again at a relay that has restarted, and once a day. That put the old mark back before anything had read the later one.

**Fix.** A lasting record is read first, and renewed only if the relay has no later one. That costs one request for each.

**Test.** `TestRenewingALastingRecordOverwritesNoLaterOne`.
