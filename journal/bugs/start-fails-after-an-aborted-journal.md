# The first start after ext4's journal had aborted failed

A model saw this twice, in the part `sync-fixes`.

**How it showed.** The start failed with EIO as it opened `lock`. The next one worked, read-only.

**Cause.** Only EROFS led to the lock that needs no writing. By the errors, ext4 gives EIO for the write that first meets the aborted journal, and turns read-only then.

**Fix.** EIO leads there too. That lock keeps out every other node, so it is safe on any disk. Remounting with `abort` didn't bring the EIO back, so only an injected one has been tried.

**Cost.** None.

**Test.** `TestAFolderIsLockedOnADiskThatRefusesWrites`.
