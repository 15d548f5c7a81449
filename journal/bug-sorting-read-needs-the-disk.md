# A full disk ended a live query that sorts much

A model found it, testing the clients.

**How it showed.** A query that sorts over 16 MiB needs a temporary file. On a full disk its live query ended with `disk_full`, and stayed dead once there was room.

**Cause.** A live query waited out only `overloaded` and `catching_up`.

**Fix.** One that has answered before waits out `disk_full` too.

**Cost.** It is run again every 2 s while the disk is full, and shows its last answer meanwhile.

**Still open.** A single such read is `disk_full`, since a phone hasn't the memory to sort in. On a hung disk it waits past its deadline, because SQLite writes the file on the caller's goroutine. No fix was tried for that. `TestALargeSortOnAHungDiskEndsWithItsContext` is expected to fail.

**Test.** `TestALiveQueryOutlastsADiskWithNoRoomForItsSort`.
