# A removed device with over 64 KiB waiting got no verdict

Found by a model, in the part `offline` and `record`.

**How it showed.** Its writes stayed queued for good, and it could not forget the strand.

**Cause.** Voters take 64 KiB from a stranger, and the outbox sent up to 512 KiB, or one whole write.

**Fix.** A device that knows of its removal sends cancellations, 32 KiB at a time, keys included.

**Cost.** None.

**Tests.** `TestARemovedDeviceGetsEveryVerdictInSmallMessages`.
