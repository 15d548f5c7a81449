# A device that had left ignored `--relay`, and could not forget the strand

A model found it, testing membership and the network (`network`).

**How it showed.** It queued a write after the strand had changed its relay. The write got no verdict, even with `--relay NEW`, so `forget` was refused.

**Cause.** A device that knew of its removal used no hints.

**Fix.** Its removal only ends the search that is under way. If it then has something to ask and misses the voters, it uses hints as any device does.

**Cost.** It then keeps a place at a hinted relay until the strand is closed.

**Test.** `TestARemovedDeviceAsksForAVerdictAtItsOwnRelay`.
