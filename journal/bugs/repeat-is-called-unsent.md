# A queued repeat of a write that had committed was called `unsent`

A model found this by reading, in the part `devices`.

**How it showed.** A browser wrote under a key, went offline and queued the same write under it. `unsent` said that it could not have committed.

**Cause.** Only the queued write's own number was looked for among the messages that had left.

**Fix.** Their keys are remembered too. An attempt by another device, or one from before the device last started, is unknown to it, and the manual says so. The first can't be known offline, and the second would need a sync before every direct write.

**Cost.** Memory for up to 65,536 keys. After so many in one run, no write under a key of the application's is `unsent`.

**Test.** `TestARepeatOfAWriteThatHasLeftIsNotCalledUnsent`.
