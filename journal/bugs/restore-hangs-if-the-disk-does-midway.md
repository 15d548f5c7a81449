# `restore` gave up a hung disk, but never said so

A model found this, in the part `operate`, testing [an earlier fix](restore-never-answers-on-a-hung-disk.md).

**How it showed.** A disk froze after a restore or an import had begun its copies. The command got no answer until the disk came back. `histories` once did the same.

**Cause.** The work was given up after 15 s, but the upload was then deleted, on that disk, before the reply was sent. The upload's own writes were not attended either. `histories` and `choose` write files that the store doesn't see, and nothing tried the disk meanwhile.

**Fix.** The reply waits a second at most for the deletion. Each write of an upload is attended, and the disk is tried during `histories` and `choose`.

**Cost.** A goroutine for each 32 KiB of an upload.

**Test.** `TestAnUploadIsGivenUpOnADiskThatHangs` covers the writes. The deletion and `histories` were checked only on real processes, with a frozen ext4.
