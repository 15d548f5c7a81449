# An unreadable end of `kv/` cost every commit since the last checkpoint

A model found this, testing disks on real thin volumes.

**How it showed.** A sync of Pebble's log failed, the node was stopped, and the kernel dropped the pages. At the next start, with room, an only voter set its records and its log aside as damaged. Nothing that had been synced was harmed.

**Cause.** ext4 gives `EIO` for such blocks until it is mounted again, and any bad sector counted as damage.

**Fix.** Bad sectors of Pebble's logs read as zeros, as do those beyond the synced part of its manifest. [The pulse](../synced-pulse.md) shows whether anything that was synced is missing.
A log or a page file of which nothing can be read used to pass for a disk that has dropped out, for ever. On Linux its sectors now count as bad if a new file can be read back from the disk itself.

**Cost.** Such a start takes 5 s more, to tell bad sectors from a passing fault.

**Tests.** `TestABatchThatWasNeverSyncedIsNoDamageIfItCannotBeRead`, `TestAnUnreadableEndOfTheManifestThatWasNeverSyncedIsNoDamage`, `TestANewSegmentThatWasNeverSyncedIsNoDamageIfNoneOfItCanBeRead` and `TestAPageFileThatCannotBeReadAtAllIsDamagedIfANewOneCanBe`.
