# What a start had found went with the kernel's cache

A model found this, testing disks on real thin volumes, in [an earlier fix](failed-sync-then-restart-loses-commits.md).

**How it showed.** A sync of `kv/` failed, and the node restarted while syncs still did. The kernel dropped the pages that it could not write, and the volume got room. A queued write that was then confirmed was gone. If the batch had been a retirement of the log, the node deleted segments whose entries the archive lacked, and lost commits.

**Cause.** Pebble was opened again for writing, and replayed its log from the disk. The node went on with what the first replay had found in the cache. A sweep then found the same in a page file: a root in doubt was read back in order to be written again.

**Fix.** Until the store is writable, Pebble reads its logs and manifest from the copies that the start made. A later open that still finds fewer batches writes nothing, and has the node reopen. A root in doubt stays in memory, and of two that were equal the one that still matches is used. The log's last write is repeated in whole sectors, since writing part of one may need a read.

**Cost.** A copy of Pebble's logs in memory, while the node starts or its disk takes no writes.

**Test.** `TestWhatARestartFoundOutlastsTheKernelsCache` fails each sync in turn, and `TestARootsCopyThatNeverReachedTheDiskIsNotReliedOn` now drops the cache too.
