# Replaced entries went on counting as part of a log

A model found it by reading the store.

**How it showed.** A Go test showed the count. A voter would keep less log after each change of leader that replaced entries, so its peers would need a copy sooner.

**Cause.** Adding an entry added its size, and took off none for those that it replaced. Trimming takes off only what it finds.

**Fix.** Their sizes are taken off. Entries that had reached the archive before they were replaced still count, since adding never reads the disk.

**Cost.** None.

**Test.** `TestReplacedEntriesLeaveALogsSize`.
