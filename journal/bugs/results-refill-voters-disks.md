# Kept results refilled free pages until the voters were full

A model found this, in the part `core`.

**How it showed.** A few batches that each wrote one row and read 20 MB stopped a strand that had once deleted 80 MB.

**Cause.** Large results were kept whenever there were free pages, which take no disk until they are used again.

**Fix.** The leader asks the voters' disks, and keeps the results only if those hold them. The write commits either way.

**Cost.** One more round trip before a write with large results. On a short disk its repeat finds none.

**Test.** `TestChunksAndResultsTakeNoDiskThatAWriteMayNot`.
