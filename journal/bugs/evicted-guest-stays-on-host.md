# An evicted guest stayed on its host as a saved copy, unmentioned

A model found this, in the part `backups`.

**How it showed.** `guests evict` succeeded, and the whole database was still there as an `abandoned-` file.

**Cause.** Neither an eviction nor the doctor's finding for a removed guest knew of saved copies.

**Fix.** Both name the file. Deleting it was dropped, since it may have the only record of commits that were acknowledged.

**Cost.** The file still counts against no quota.

**Test.** `TestAnEvictionNamesTheSavedCopyThatItLeaves`.
