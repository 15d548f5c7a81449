# A restarted voter lost its place at a full relay

A model found it by reading the relay.

**How it showed.** A voter stopped, and a phone took its reservation. The voter came back to a full relay, so nobody could call it there. With no other relay its strand stood still until a phone left.

**Cause.** Places went to whoever asked first, though a phone needs one far less: it is the one that calls.

**Fix.** A call already says whether its receiver stores one of the caller's strands. If that receiver is connected and has been refused a place, it now takes that of a device which nobody has called storage.
Two keys can say that of each other, so an address that has over a 256th of the places can take only its own.

Keeping a departed voter's place for a while would have needed a timer, and done nothing after the relay's own restart.

**Cost.** The phone goes to its next relay, or can't be called until there is room. A call looks at no more than 64 reservations, so where nearly all are storage's it may take several.

**Tests.** `TestARestartedVoterGetsItsPlaceBackAtAFullRelay`, `TestStorageThatIsCalledTakesAPhonesPlaceAtAFullRelay` and `TestKeysThatCallEachOtherStorageWinOnlyTheirShare`.
