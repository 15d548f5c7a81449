# A direct write on a read-only disk commits, and is left in doubt

A model saw this, in the part `sync-fixes`, and another repeated it on ext4. **It is open.**

**How it showed.** A member's disk turned read-only. Its next write committed, and got `unknown_outcome` after 15 s. Later ones got that sooner.

**Cause.** A device tells of its own commit only once its disk says that stale reads may lack it. It records that while the write travels, and learns too late that it can't.

**No fix yet.** Recording first would add a sync to a lone write. Refusing once a record has failed would still leave the first write in doubt, and must spare an admin who is removing a stolen device. Neither has been built. The answer is true, and the write's id gives its outcome once the disk works.

**Cost.** None so far.

**Test.** `TestADirectWriteOnAReadOnlyDiskIsRefusedOrAnswered`, which is expected to fail.
