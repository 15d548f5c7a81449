# `status` said that a voter voted after its copy had taken its seat

A model found this, in the part `record`.

**How it showed.** A copy of a voter's folder ran for 3 s in an idle strand. The original went on listing itself under storage, so another voter was switched off, and commits stopped.

**Cause.** Nobody tells an idle voter that its seat has left the group, and `status` accepted a round of probes up to a minute old.

**Fix.** A voter's `status` takes a fresh round. A node that a copy has displaced at a relay asks the other voters after 3 s, and then at doubling intervals, so it also mends unasked.

**Cost.** A round trip for `status` on a voter.

**Test.** `TestAVoterWhoseCopyTookItsSeatFindsOutThoughTheStrandIsIdle`.
