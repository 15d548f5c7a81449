# An upload could fill the disk, and killed exports piled up

A model found this, by reading.

**How it showed.** An upload for `restore` or `create --from` stopped only at the disk's last byte, which stopped every strand and outbox meanwhile. Each killed `export` left a hidden file as large as the strand.

**Cause.** The upload had only a limit of 64 GiB. The partial file had a random name, which nothing looked for.

**Fix.** An upload measures the free space at each megabyte, and is `disk_full` at the reserve for a strand of its size. An export works in a hidden folder that it locks, and first deletes any beside it that nobody has locked. The lock is not on the file, since on macOS it would clash with SQLite's. An export to a full disk now says `disk_full`.

**Cost.** With under 64 MB free, no file can be uploaded. Partial files of earlier releases stay.

**Test.** `TestAnUploadLeavesTheDisksReservesAlone` in `api`, and `TestAnExportDeletesWhatAKilledOneLeftAndSparesOneThatRuns` in `engine`.
