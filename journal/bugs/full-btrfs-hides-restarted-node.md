# A node that started on a full disk could still be hidden from commands

Models found it, testing storage and upgrades.

**How it showed.** Commands said `no_node` after a restart on a full btrfs disk, and when a folder of the first two releases was first opened on a full disk.

**Cause.** The node overwrote its last run's address file, so as to need no new block. btrfs needs one even for that, and the early releases left no such file.

**Fix.** An unchanged address is only renamed into place. One that can't be written goes in a symbolic link, `.api.link`, whose text fits in its inode. Commands read that if the file is missing.

**Cost.** A program that reads `api.address` itself must wait for room, if the address has changed.

**Test.** `TestAnUnchangedAddressIsNotWrittenAgain` and `TestCommandsFindANodeThatCannotWriteItsAddress`.
