# A dead page file took the room of its own replacement

A model found it, testing storage and replication.

**How it showed.** A replica of 200 MB lost its manifest, on a disk with no room for a second copy. While it was read, it was never copied again.

**Cause.** A copy counted the free space and the pages in use, of which there were none. The file's other slots were given back only once the strand rested.

**Fix.** A copy that is short of room first gives unused slots back, and counts any that remain as its own.

**Cost.** None.

**Test.** `TestAReplicaThatHasLostItsManifestIsCopiedIntoItsOwnRoom`.
