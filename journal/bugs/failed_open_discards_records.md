# A passing error while Pebble opened discarded every record

A model found this, in the part `core`.

**How it showed.** A start with too few descriptors, one failed `fsync` of `kv/` or one failed `stat` of it set a sound key-value space aside as damaged. An only voter lost its log.

**Cause.** There were three. A writable open that failed after its first flush left a compaction running, whose clean-up panicked, and a panic has no errno. A failed write of the manifest was only logged, so Pebble went on and deleted tables that the manifest on disk still listed. And `folder.has` took any error for absence.

**Fix.** The first failed write of an open now cuts Pebble off from the disk, as a power cut would. The open runs to its end, is closed, and is reported as failed. A writable open's error is damage only if Pebble calls it corruption. `has` returns its error. The sweep found the same mistake in the salvage, which skipped a file that it could not read, and in the check of the manifest. See [errors-and-evidence.md](../errors-and-evidence.md).

**Cost.** One more `fstat` for each file that Pebble makes. A damaged space with a sector that can never be read no longer opens, where the salvage used to skip that file without a word.

**Test.** `TestNoFailedCallOfAStartOrAStopLosesARecord` and `TestNoFailedCallOfASalvageLosesARecord` in `store`.
