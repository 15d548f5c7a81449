# A disk that came back was taken for one with a bad sector

A model found this by reading, and a Go test then showed it.

**How it showed.** A disk dropped out for over 5 s, failing reads and keeping writes waiting. When it came back, a sound page or record counted as damaged. A node then rebuilt its records, which costs its vote and can cost queued writes.

**Cause.** A sector is bad if it fails while another is read and a synced write is taken. The other may come from the kernel's cache, as the key always does for [a file of one sector](one-sector-file.md). And the write came last, so it could be the first thing that the returning disk did.

**Fix.** The sector must fail once more after that write.

**Cost.** None.

**Test.** `TestADiskThatComesBackDuringTheTrialWriteHasNoBadSector`.
