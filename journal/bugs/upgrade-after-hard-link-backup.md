# A hard-link backup or `chown` before an upgrade cost a founder its vote

A model found this, in the part `ops`.

**How it showed.** A folder of the first release was backed up with `cp -al`, and then opened by the new program. Its only voter never voted again.

**Cause.** That release recorded only a fingerprint, and not which files it covered, so any change counted as a copy.

**Fix.** The seal is written once, so its change time was its modification time. The old fingerprint is computed again with that, and matches only for the same inodes. Taking every change for harmless would have let a real copy vote beside its original.

**Cost.** None. A folder of that release that is moved to another disk before the new program has run in it still needs `recover` if it is an only voter: it left no mark, so nothing tells it from an old backup.

**Test.** `TestAFolderOfTheFirstReleaseIsToldFromItsCopy`.

## A move just before the upgrade

This stays open, since no fix is safe. In both of these histories the new program finds the same folder, no relay has a mark, and every other device says the same.

| Harmless | Loses a commit |
|---|---|
| The first release is stopped, and its folder is moved | It is stopped and backed up. It runs on, and acknowledges a write of its own that no other device fetches. The backup is restored |

Asking the other members would catch most old backups, which is what `recover` does, with the admin's word for the rest. So the copy refuses. Starting the new program once before the move avoids that.
