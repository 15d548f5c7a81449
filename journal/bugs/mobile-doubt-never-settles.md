# An app couldn't settle a payment that was in doubt on a full disk

A model found it, testing the clients and connectors.

**How it showed.** A phone with a full disk was suspended in mid-payment, and then ended. The payment committed, and the outbox stayed empty for good.

**Cause.** A doubt that the disk can't take is settled by awaiting its id, and `mobile` had no `Await`.

**Fix.** It has one.

**Cost.** None. The app must keep the id, as a Go program must.

**Test.** `TestAwaitGivesTheVerdictOfAQueuedWriteOrOfADoubtThatTheDiskNeverTook`.
