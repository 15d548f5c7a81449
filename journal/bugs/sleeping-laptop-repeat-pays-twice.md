# A repeat that slept on its way passed for a new write

A model found this, in the part `restore-fixes`.

**How it showed.** A laptop started offline, queued a repeat within its key's life, and slept. It woke after the key had expired, and paid again.

**Cause.** Not knowing the strand's time, it said how long the write had waited. That was worked out before the sleep, and counted back from its arrival.

**Fix.** Before it sends such a write, the outbox asks for the strand's time, and turns the wait into a date.

**Cost.** One round trip, for keyed writes that were queued with the strand's time unknown, if it still is.

**Test.** `TestAWriteIsSentWithADateThatNoDelayChanges`.
