# An expired key swallowed a new payment, or didn't, by chance

A model found this by reading the code of keys and the outbox.

**How it showed.** On a quiet strand, a write under a long expired key was given the old outcome. A rejected doubt turned `committed` when its key was used again months later, but not when another device made its repeat.

**Cause.** A key counted until its page was next packed. The outbox followed a doubt's key for ever, and only in its own device's verdicts.

**Fix.** A key counts for a write if it had not expired when that was made. A doubt follows its key only for a key's life, and waiting for it again asks the leader.

**Cost.** Waiting again for a rejected doubt that has a key takes a round trip, or 2 s offline. A list shows another device's repeat only after that, and its reason says so.

**Test.** `TestAnExpiredKeyIsFreeThoughNothingHasSweptItAway` and `TestARejectedDoubtShowsAnotherDevicesRepeatButNoLaterUseOfItsKey`.
