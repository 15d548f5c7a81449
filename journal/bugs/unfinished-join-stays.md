# A join that a crash cut short couldn't be given up

A model found this, in the clients.

**How it showed.** A phone was killed while it joined a strand whose voters were offline. Until they returned, `Leave` said that it hadn't joined, `Forget` that it was a member, and every `SyncOnce` failed.

**Cause.** Only the call that brought the link undid a failed join, and `Forget` took only a strand that had removed the device.

**Fix.** `Forget` also takes a strand whose join has not finished. It still refuses while a queued write has no verdict. Until it is called, the device keeps trying to join, and `SyncOnce` says that there is no majority.

**Cost.** If the strand had accepted the device, which never heard so, the member stays until an admin removes it, as after any lost phone.

**Test.** `TestAJoinThatACrashLeftUnfinishedCanBeForgotten`.
