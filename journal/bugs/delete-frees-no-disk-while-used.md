# A deletion freed no disk while the strand was in use

A model found this, in the part `core`.

**How it showed.** A strand was told `disk_full`, and 70 MB were deleted. A small insert that was tried every 2 s was still refused two minutes later. On a roomy disk, a strand with steady writes, or one that was restarted after the deletion, kept its file's size.

**Cause.** Free slots went back to the file system only when the strand rested in the run that had written them, or at the reserve.

**Fix.** They also go back while the disk [is pressed](rewrites-fill-host.md), and whenever the file takes a quarter and 32 MiB more than the pages in use. That is judged by the file, at each 15 s check and after a start, so nothing has to be remembered. The insert now commits after 16 s.

**Cost.** One `stat` for each strand at a start, and at each check.

**Test.** `TestADeletionFreesTheDiskOfAStrandThatIsNotLeftToRest`.
