# An edited export of a recovered strand held back the writes that the recovery had lost

A model found this, in the part `restore-fixes`.

**How it showed.** The admin mended a row in an export of the recovered strand, and restored it. Every lost queued write was then `maybe_undone`, and not sent again.

**Cause.** The file's position, which is above all of the old history's, was compared with their old ones.

**Fix.** A file of this history reaches only as far into another as the files that were restored before it.

**Cost.** None.

**Test.** `TestAnEditedExportOfTheRecoveryHoldsBackNoLostWrite`.
