# A metered copy took 8 MiB more at each start

A model found this, in the part `offline`.

**How it showed.** An app's background tasks each opened the node and called `SyncOnce`. After four, the whole strand of 30 MB had come over the metered network.

**Cause.** The count was a local variable of one try at the copy.

**Fix.** It is kept in the membership until the copy is whole or dropped. What is saved runs 256 KiB ahead, so a process that is killed can't lose any.

**Cost.** A sync for each 256 KiB of a metered copy, and a field in `Membership`. An app that relied on restarts to finish a large copy now needs an unmetered network.

**Test.** `TestAMeteredCopyHasOneAllowanceHoweverOftenItStarts` in `node`.
