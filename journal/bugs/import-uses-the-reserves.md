# The temporary copies of an import or a restore could fill the disk

A model found this by reading, and it was then reproduced.

**How it showed.** `create --from` a one-line script that makes 250 MB took a 200 MB disk to its last byte, which stops every strand on it, and then failed as `sql`.

**Cause.** Only the upload kept out of the disk's reserves. SQLite wrote the other copies with no bound.

**Fix.** Each copy is held to the room above the reserves: a script's database by `max_page_count`, which the script can't change, and the others by their known size. The error is `disk_full`. Watching the free space was the other option, but SQLite writes out its cache in one step that can't be interrupted.

**Cost.** An import or restore that used to get through on the reserves is refused.

**Test.** `TestTheCopiesOfAnImportOrARestoreLeaveTheDisksReservesAlone`.
