# A node never started while its syncs failed

A model found this, testing the fix for [a restart after a failed sync](failed-sync-then-restart-loses-commits.md).

**How it showed.** A node on a thin volume was started while the pool was still full. It never came up, and so served no stale read.

**Cause.** A start writes a probe to learn whether Pebble could flush its logs, and otherwise opens it read-only. The probe was never synced, so it passed, and Pebble repeated its flush for ever.

**Fix.** That probe is synced.

**Cost.** One more sync at each start, of a file as large as Pebble's logs. A disk whose syncs fail for another reason than space now fails the start, where it used to wait.

**Test.** `TestAStoreOpensForReadingWhileItsSyncsFail`.
