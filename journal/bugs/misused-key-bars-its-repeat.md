# A queued misuse of a key kept its true repeat out of the outbox

A model found this by reading the code of keys and the outbox.

**How it showed.** After a payment, another write was queued under its key, and rejected. Queueing the payment's repeat then gave `invalid`.

**Cause.** The rejected entry answered for a key that it had never held.

**Fix.** An entry that was rejected as `invalid` bars no other write, so the leader decides. While it still waits, the refusal says that an earlier attempt may have committed.

**Cost.** None.

**Test.** `TestAQueuedMisuseOfAKeyDoesNotBarItsTrueRepeat`.
