# A relay's relative folder moved if the working folder was a link

A model found this, in the part `client-fixes`. [Making the path absolute](relative-folder-breaks-after-chdir.md) caused it, and no release had it.

**How it showed.** An application that ran in `current`, a link to `releases/1`, started a relay in `../relay`. That got a new folder, and so a new address.

**Cause.** `filepath.Abs` goes by `$PWD`, and drops `..` by the text.

**Fix.** The path is joined to the working folder with its links resolved. A node's store has always gone by `Abs`, so that stays.

**Cost.** None.

**Test.** `TestARelaysRelativeFolderIsFoundFromALinkedWorkingFolder`.
