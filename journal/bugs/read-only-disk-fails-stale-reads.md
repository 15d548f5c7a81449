# Stale reads failed on a disk that had turned read-only

A model found it, testing storage and replication.

**How it showed.** ext4 met an error and turned read-only. Every stale read of an idle strand then gave `internal`.

**Cause.** An idle strand closes its page file, and opened it again for writing even to read it.

**Fix.** A reader that is refused opens the file for reading. A writer opens it again, so the strand saves its pages once the disk takes writes.

**Cost.** None.

**Test.** `TestPagesAreReadFromAReadOnlyDiskAndSavedOnceItTakesWrites`.
