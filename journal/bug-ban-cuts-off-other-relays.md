# A voter that was banned at three relays was not sought at the fourth

A model found this, in the part `ops`.

**How it showed.** Its strand had no quorum, though a relay served it.

**Cause.** A search ends after three relays have denied that a device is there, and those that had banned it did.

**Fix.** A relay tells the caller of a banned key to look further.

**Cost.** A caller can tell that a key may be banned. Still open: a phone that is banned at both relays where a voter has reservations can't reach it at a third.

**Test.** `TestACallerOfABannedDeviceIsToldToLookFurther`.
