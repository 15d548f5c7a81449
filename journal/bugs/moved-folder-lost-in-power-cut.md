# A power cut emptied a folder that had just been moved

A model found it, in the operator's tools.

**How it showed.** A stopped node's folder was moved with `mv`, `cp -a` or `tar`. The node started and acknowledged commits, and 5 s later the power failed. Its key, pages and manifest were empty. An only voter lost the whole strand.

**Cause.** Those programs leave their files in the kernel's cache, and the node synced only what it wrote itself.

**Fix.** A start that finds the seal changed syncs every file before it renews the seal, so a crash part-way repeats that. Every start syncs the key and the folders above it, which can be put back or renamed without touching the seal.
A relay syncs its key, pass, marks and counts as it reads them.

**Cost.** The first start after a move or a `chown` waits until the folder is on the disk. Syncing everything at each start would cost a host one flush for each of its strands.

**Tests.** `TestAFolderThatHasJustBeenMovedOutlastsAPowerCut`, `TestAKeyThatHasJustBeenPutBackOutlastsAPowerCut`. The finder's script, on ext4, passes with one voter and with three. The relay's part has no test, since its files are on the real disk.
