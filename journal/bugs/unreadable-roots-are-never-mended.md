# A page file whose first two sectors were bad never opened

A model found it, testing storage and replication.

**How it showed.** Both roots of a page file gave EIO. Reads, queueing and `copy drop` failed from then on.

**Cause.** A sector counts as bad only while the rest of its file can be read, and the roots stood for the rest. In `kv/` and `log/`, the first and last sectors did.

**Fix.** Five sectors across the file stand for it. For a file of `kv/` or `log/` of up to 32 KiB, so does `device.key`.

**Tried and dropped.** A page file that could not be read at all was given up after a minute. `TestADiskThatDropsOutForAWhileLosesNothing` then failed: an only voter took a passing outage for damage. Such a file is waited for, until its user deletes it.

**Cost.** None.

**Test.** `TestAPageFileWhoseRootsCannotBeReadStartsEmptyInTime` and `TestAShortTableThatCannotBeReadAtAllIsDamaged`.
