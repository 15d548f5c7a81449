# An application that read its own data folder gave up the lock

A model found this, in the part `embed`.

**How it showed.** An application with an embedded node read every file of its folder, as for a backup. A second instance then opened the folder, both confirmed writes, and up to half of those were lost.

**Cause.** The lock was a POSIX record lock, which ends when the process closes any descriptor of the file.

**Fix.** The node's lock, Pebble's and the relay's now belong to their descriptors: an open file description lock on Linux and Android, and `flock` on macOS, iOS and FreeBSD. Each keeps out the older kind, so the last release is still refused. Only Linux was run. A system that has no such lock gets the older kind.

**Cost.** None.

**Test.** `TestReadingAFoldersFilesDoesNotFreeItsLocks`.
