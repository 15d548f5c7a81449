# A relative data folder moved with the working folder

A model found this, in the part `embed`.

**How it showed.** An application opened its node with a relative `Dir`, and changed its working folder. Commits went on, but `Restore` failed.

**Cause.** Only the store made its path absolute. Temporary files and abandoned copies went by the relative one, as did all of a relay's files.

**Fix.** `Open` and `StartRelay` make the path absolute first.

**Cost.** None.

**Test.** `TestRelativeFoldersStayPutWhenTheWorkingFolderChanges`.
