# Listing guests took minutes in an outage

A model found this, in the part `hosts`.

**How it showed.** `guests` took 43 s for 2,400 guests with no majority.

**Cause.** 256 were polled at a time, and each poll waited 4 s.

**Fix.** A poll holds up the next for at most 250 ms. The same list takes 9 s. Going by the health poll was rejected, since that asks at most 512 fellows.

**Cost.** Up to about 4,000 polls wait at once.

**Test.** `TestGuestsWithNoMajorityAreAllWaitedForAtOnce`.
