# A queued repeat paid again once its key had lapsed

A model found this, in the part `clients`.

**How it showed.** A phone queued the repeat of a keyed payment, and stayed away for longer than keys last. It then paid again. So did a queued write whose key had been withdrawn from another device.

**Cause.** The leader took a key that it had dropped for one that was never used.

**Fix.** A keyed write carries how long it has waited, and the leader rejects it, with that reason, after fifteen sixteenths of a key's life. The last sixteenth is for the time between a first attempt and the queueing of its repeat. A key that is still remembered gives its outcome as before.

Unless [the strand's time was known](corrected-clock-repeat-pays-twice.md) as the write was queued, the wait is the longer of two measures: by the strand's time since the write's date, and by the device's own clock. Either alone is too short under some wrong clock. An admin may lengthen keys' lives meanwhile, so the roster remembers the shortest recent one. Keys that the command line and the browser make for themselves are exempt, since each is new.

Keeping every key for two lives would also cover a repeat that is queued late in the first. It was not built, since it doubles what each replica stores for keys.

**Cost.** A write with a key of the application's can wait 28 days, by default, and no longer for ever. A device whose clock is slow by a key's life, and that hasn't heard the voters lately, has such writes rejected. Both the device and the leader must be upgraded.

**Test.** `TestAQueuedWriteThatOutwaitsItsKeyIsNotRunAsNew`.
