# Each phone that joined a crowd lengthened its donor's queue

A model traced it from `TestACrowdOnTheLogTakesTurnsAndAsksLittleAhead`, which failed in 2 runs of 300.

**How it showed.** Twelve phones took turns on one link. A tenth of the time its queue was over 695 ms on average, and now and then over the limit of 800.

**Cause.** A receiver asks for 400 ms more than its fastest reply took. One that got its seat late had seen no reply without the others' queue, so its fastest took up to 590 ms on a path of 60, and it added its own 400 to that.

**Fix.** A receiver remembers the quickest answer to its requests for an offer, refusals included, and counts from that. It still keeps at least 200 ms of its own ahead, since pages may take a longer way than an offer.
That figure is now 495 ms, and the worst of 200 runs was 533. The last phone ends at the same moment. The test is unchanged.

**Cost.** If pages take a path that is 200 ms longer than an offer's, half as much work waits at the donor. Only the receiver changes.

**Tests.** `TestALatecomerDoesNotAskAheadOfTheQueueThatItFinds` and `TestCreditHoldsOnAPathFarLongerThanTheOffers`.
