# A sector that could never be read kept a node from starting

A model found this, by reading the salvage.

**How it showed.** With one sector of a table or of the write-ahead log giving EIO for good, every start failed, and so did the salvage.

**Cause.** Since a passing error once cost a node its records, every EIO in the key-value space counted as passing.

**Fix.** The rule for page files now holds there too: a sector is bad once it has failed for 5 s, while another of the file can be read and the disk takes a synced write. It is then damage. A start waits those 5 s itself. The salvage reads around the sector, and keeps the log's records before it.

The first version made Pebble repeat a failed compaction with no pause, since only errors that may pass had one. The test for hot retries caught that. It also shows that under reads which do pass, Pebble retries about ten times a second.

**Cost.** A start with such a sector takes 5 to 10 s longer. A node that was stuck now loses its logs, as after any damage.

**Test.** The three in `internal/disk/store/sectors_test.go`.
