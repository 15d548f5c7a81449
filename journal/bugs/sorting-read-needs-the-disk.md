# A full disk ended a live query that sorts much

A model found it, testing the clients.

**How it showed.** A query that sorts over 16 MiB needs a temporary file. On a full disk its live query ended with `disk_full`, and stayed dead once there was room.

**Cause.** A live query waited out only `overloaded` and `catching_up`.

**A fix that was undone.** A live query that had answered before was run again every 2 s until there was room. A second model showed that each run filled the disk to zero, since temporary files ignore the reserve. On an only voter with 170 MB free, 215 of 1,360 small writes were then refused, and none without the fix. That was worse than an error that names its cause.

**Still open.** Such a read is `disk_full`, since a phone hasn't the memory to sort in, and that ends a live query. On a hung disk it waits past its deadline, because SQLite writes the file on the caller's goroutine. No fix was tried for that.

**Tests.** `TestALiveQueryOutlastsADiskWithNoRoomForItsSort` and `TestALargeSortOnAHungDiskEndsWithItsContext` are expected to fail.
