# The chunks of a rewrite filled the voters' disks

A model found this, in the part `core`.

**How it showed.** An admin overwrote the rows of a 10 MB strand whose voters had 110 MB free. The staged chunks made every voter full, and only a commit could have freed them.

**Cause.** Staging was bounded by the strand's size, which on a full disk has no end for an admin, and none for anyone while there are free pages. The disks were asked only about pages that the write itself adds.

**Fix.** A chunk is staged only while the voters' disks hold it. The rest goes in the write's own entry.

**Cost.** On a short disk a large write holds up the commits behind it.

**Test.** `TestChunksAndResultsTakeNoDiskThatAWriteMayNot`.
