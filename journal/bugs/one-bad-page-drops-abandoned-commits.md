# One bad page kept a device from saving the commits that it abandoned

A model found this, in the part `backups`.

**How it showed.** A member with five payments that a recovery lacked, and a rotten byte in another table, followed it with no file and no warning.

**Cause.** The export failed and marked the replica as damaged. The next try took that for having no pages to keep.

**Fix.** Such a copy is saved as `abandoned-…-damaged.sqlite`, with zeros for the bad pages, and its report passes over a table that can't be read. If SQLite can't open it at all, the pages are written as they are.

**Cost.** In that last case the file keeps the private tables. A replica whose roster can't be read is still not saved.

**Test.** `TestADamagedPageKeepsNoOtherOutOfAnAbandonedCopy`.
