# A restored member stayed "removed" on one lagging voter's word

A model found this, in the part `ledger`.

**How it showed.** A device was removed and returned, and was then restored from an earlier backup. One voter's disk had been full since the removal. The device took itself for removed, for good: its writes were rejected, and its stale reads went back.

**Cause.** Any one voter's word of a removal was believed, though the others admitted the device.

**Fix.** If any answer of the majority admits the device, only the leader of their latest term is believed. Doubting the removal afterwards was the other way, but writes would have been rejected and old states shown meanwhile. Comparing the voters' progress would need a new field, since a removed device is told none.

**Cost.** While a voter that has missed a true removal answers, and no leader does, the device doesn't learn of it. It can commit nothing meanwhile.

**Test.** `TestALaggingVoterDecidesNoRemoval`.
