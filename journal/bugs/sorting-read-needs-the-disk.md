# A full disk ended a live query that sorts much

A model found it, testing the clients.

**How it showed.** A query that sorts over 16 MiB needs a temporary file. On a full disk its live query ended with `disk_full`, and stayed dead once there was room.

**Cause.** A live query waited out only `overloaded` and `catching_up`.

**A fix that was undone.** A live query that had answered before was run again every 2 s until there was room. A second model showed that each run filled the disk to zero, since temporary files ignore the reserve. On an only voter with 170 MB free, 215 of 1,360 small writes were then refused, and none without the fix. That was worse than an error that names its cause.

**Since then.** Such a read is `disk_full`, since a phone hasn't the memory to sort in. A live query [outlasts that](damaged-page-ends-live-query.md), and on a hung disk a read [ends by its deadline](read-hangs-with-the-disk.md).

**Tests.** `TestALiveQueryOutlastsADiskWithNoRoomForItsSort` and `TestALargeSortOnAHungDiskEndsWithItsContext`.
