# After large writes, a restart took a disk with room for full

A model found it, testing storage and replication.

**How it showed.** A server with 170 MB free was restarted in good order, and then committed nothing. A phone that had queued videos refused all queueing after a restart.

**Cause.** Before it opens `kv/` for writing, a start proves that it can flush Pebble's logs, by writing as much. It counted the size of every log file. Pebble keeps up to five spent ones for reuse, each as large as its largest batch.

**Fix.** The start counts only the records in the logs that Pebble has replayed, and writes no probe that the free space rules out. A log of over 8 MiB is deleted when its turn for reuse comes. Deleting spent logs at the start would free more, but the manifest that calls them spent may not be durable yet.

**Cost.** A start reads the live logs twice.

**Test.** `TestSpentLogsNeedNoRoomAtAStartAndALargeOneIsNotKept`. `TestAStartWaitsForRoomToFlushWhatItHasReplayed` keeps the check itself.
