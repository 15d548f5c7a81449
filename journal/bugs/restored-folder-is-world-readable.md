# A folder that was restored from a zip could be read by every user

A model found this, in the part `backups`.

**How it showed.** The node ran on it, and the user `nobody` read its key, log and pages.

**Cause.** Only `api.token` had its mode narrowed again at a start.

**Fix.** So now do the key, the subfolders, abandoned copies, the shell's history, and a relay's key and pass. The folder itself is left alone, since it may be one that others share. So are `seal` and `pulse`, whose times of change count.

A relay's folder of certificates is closed likewise.

**Cost.** A group can no longer be given those files, as for a backup's user.

**Test.** `TestFoldersThatAreRestoredWithoutTheirModesBecomePrivateAgain`.
