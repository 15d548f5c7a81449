# With history on, a large write left other members' payments unanswered for 45 s

A model found this, in the part `stress`.

**How it showed.** Beside a write of 50 MB over links of 20 Mbit/s, a payment waited 46 s for its answer.

**Cause.** Such a write isn't staged, and so is one entry. The leader stops ordering once its links are backed up, but a payment could be ordered while the entry was still being encoded, and then nothing could refuse it.

**Fix.** The leader orders nothing behind such an entry until it has committed. Payments wait in its queue, which answers `overloaded` after 5 s. Staging would let them commit, but the record would have to carry the staged bytes again, so that is not built.

**Cost.** Payments are still refused while the entry is on its way. Each such write costs those behind it one more round trip.

**Test.** `TestAPaymentIsAnsweredWhileALargeWriteCrossesASlowLink`.

**Two ways to stage it, weighed and not built.** Leaving the chunks out of the record breaks the walk back, which checks each earlier state's checksum, on older devices too.
Deleting them afterwards, a few at a time, needs no new format. But the bytes then cross the links twice, the strand needs room for both copies, and each large write pushes its own size of real history out. Neither helps a large deletion.
