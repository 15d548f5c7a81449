# A running node never mended a deleted `log/` or `pages/`

A model found it, testing storage and replication.

**How it showed.** The voter stored no more commits, and its status said that it would resume by itself.

**Cause.** Only a start made those folders. A missing one was taken for a failure that would pass.

**Fix.** A write that finds `log/` or `kv/` gone reports damage, so the node reopens itself, with a new disk id. `pages/` is made again, and its pages read as damaged. Neither happens if `device.key` has gone too: a folder that was moved or unmounted may come back.

**Cost.** None.

**Test.** `TestALogWhoseFolderWasDeletedIsDamaged` and `TestPagesWhoseFolderWasDeletedAreDamaged`.
