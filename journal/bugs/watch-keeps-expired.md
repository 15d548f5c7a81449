# A live query counted a write that had expired

A model found it, testing the clients and connectors (`clients`).

**How it showed.** Offline, a watch with queued writes kept a balance of 50 after the payment's expiry, while a read gave 100. Testing offline use found it too.

**Cause.** It woke for the replica and the outbox, and an expiry changes neither.

**Fix.** A read with queued writes knows the earliest expiry among them, and the watch looks at the clock each second until then. One timer would be late on a phone that slept.

**Cost.** A wake-up each second, with no query, while such a write waits.

**Test.** `TestALiveQueryDropsAQueuedWriteThatHasExpired`.
