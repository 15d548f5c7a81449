# While a queued write was held up, `SyncOnce` fetched nothing

A model found this, in the part `phones`.

**How it showed.** A photo didn't fit a host's quota. Each sync timed out, with no word of that, and the balance stayed old.

**Cause.** It caught up only once the outbox was empty.

**Fix.** It also catches up beside the sending, and its error has the write's refusal.

**Cost.** A sync that has writes to send asks for one more read index.

**Test.** `TestSyncOnceFetchesWhileAWriteIsHeldUpAndSaysWhy`.
