# A lifted bar came back from an old relay

A model found this, while it tried to break the fixes to hosts.

**How it showed.** A host barred a creator, was given more relays, and lifted the bar. When its folder was moved, the creator was barred again.

**Cause.** A new disk took every bar that any relay had, and a lifted bar left no trace.

**Fix.** Each bar has a serial, which lifting raises too, and the higher of two stands. A host files at all its relays.

**Cost.** A lifted bar keeps some 40 bytes on disk, and is filed if there is room.

**Test.** `TestALiftedBarDoesNotComeBackFromAnOldRelay`.
