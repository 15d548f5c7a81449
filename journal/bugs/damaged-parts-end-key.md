# A recheck could end the key of a write that damage had taken

A model found it by reading.

**How it showed.** A large queued write whose parts were damaged was rejected with the advice to make it again. After a recovery it was sent as its user's own cancellation, which ends its key, and so would reject the new write.

**Cause.** The damage was noticed as the parts were read, and was never stored.

**Fix.** The cause is stored with the rejection.

**Cost.** None.

**Test.** `TestAWriteWhosePartsWereDamagedIsRecheckedAsDamaged`.
