# A power cut after failed syncs passed for a rollback

A model found this, in the part `voters`.

**How it showed.** It was found by reading. A node that started while syncs failed showed its peers a count that only the kernel's cache had. After a power cut they took its disk for an old one, for which nobody can vouch.

**Cause.** The count that a start reads was stamped on answers before anything had been synced.

**Fix.** Until then a stamp has only the time. A roll call still gets the whole one, since it keeps none. That costs nothing.

**Test.** `TestACountThatMayOnlyBeCachedAccusesNobody`.
