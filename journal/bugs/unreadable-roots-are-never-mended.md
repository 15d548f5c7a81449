# A page file whose first two sectors were bad never opened

A model found it, testing storage and replication.

**How it showed.** Both roots of a page file gave EIO. Reads, queueing and `copy drop` failed from then on.

**Cause.** A sector counts as bad only while the rest of its file can be read, and the roots stood for the rest. In `kv/` and `log/`, the first and last sectors did.

**Fix.** Five sectors across the file stand for it. If none can be read, `device.key` does: for a page file after a minute, and for other files only up to 32 KiB, since no peer has those. The disk must still take a synced write.

**Cost.** None.

**Test.** `TestAPageFileWhoseRootsCannotBeReadStartsEmptyInTime` and `TestAShortTableThatCannotBeReadAtAllIsDamaged`.
