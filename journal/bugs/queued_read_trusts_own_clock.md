# A read with queued writes judged expiry by the phone's clock

A model found it, testing the core (`core`).

**How it showed.** A phone two hours fast left out a payment that had an hour to live, and that then committed.

**Cause.** The outbox compared the expiry with the device's clock.

**Fix.** It is given the time that the read itself has, and so is a live query's test of expiry.

**Cost.** None.

**Test.** `TestAReadWithQueuedWritesJudgesExpiryByTheStrandsTime`.
