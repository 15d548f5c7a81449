# A browser whose admission a recovery had lost could never get back in

A model found this, in the part `browser`.

**How it showed.** `follow` and reads gave `forbidden`, `join` and `erase` said that it was a member, and its queued write got no verdict.

**Cause.** Only `removed` ended a light device's membership, and a history that has never heard of a device says `forbidden`.

**Fix.** If a majority says so at `follow`, the device counts as removed. Its queued writes are rejected, and it can be erased and join with the same link. An address alone [changes nothing](refused-join-takes-device-out.md).

**Cost.** It joins under a new key, as any browser that was removed does.

**Test.** `TestADeviceThatARecoveryLeftOutGetsItsVerdictsAndCanBeErased`.
