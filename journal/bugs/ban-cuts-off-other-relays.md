# A voter that was banned at three relays was not sought at the fourth

A model found this, in the part `ops`.

**How it showed.** Its strand had no quorum, though a relay served it.

**Cause.** A search ends after three relays have denied that a device is there, and those that had banned it did.

**Fix.** A relay tells the caller of a banned key to look further.

**Cost.** A caller can tell that a key may be banned.

**The other way round,** a phone that was banned at both of a voter's relays couldn't reach it at a third. Voters now have [spare reservations](../spare-reservations.md) there.

**Test.** `TestACallerOfABannedDeviceIsToldToLookFurther`, and `TestAPhoneThatCanUseNeitherOfAVotersHomesFindsItAtAnotherRelay` in `node`.
