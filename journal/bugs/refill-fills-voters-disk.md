# Ordinary writes left a strand unable to delete or change members

A model found this, in the part `disks`.

**How it showed.** A voter takes no commit once its disk is under its reserve, so growth must stop before that. It didn't, in five ways, and deletions and invitations were then `disk_full` until someone freed other space.

| What took the disk | Cause | Fix |
|---|---|---|
| Small inserts on an only voter, as every new strand has | A voter noted its own room only as it sent a message, and only a write of over 256 KiB asked | An only voter measures for each write |
| Refilling free pages | Room bounded the file's size, and a free page takes no disk | Voters also report `disk_pages`, a bound on the pages in use |
| An admin's inserts | On a full disk the room follows the size, and so did the overdraft of 1 MiB | That bound has no overdraft |
| Pages that compress well | They take disk only at the next checkpoint | What any strand has yet to save counts as taken |
| Rewriting rows in place | The log and the old slots were freed only by further commits, or once the strand was idle | A replica whose disk is full trims its log to 1 MiB, compacts it and punches its free slots |

The new bound lies half way between where growth stops and the reserve. At the same place as growth, a strand that had deleted something could not use those pages again.
One number for both bounds was the first guess. But a quota counts free pages and a disk doesn't, and a host whose quota had shrunk would have refused all refilling.

**Cost.** One field in `Peer`, which earlier releases ignore and don't send. Within 1 MiB of the bound every write runs twice, first on trial. A large refill asks the voters first, which is a round trip. An admin's deletion that adds more pages than it frees is refused at the bound. A device that is behind a full voter copies pages where it would have read the log.
Rewriting rows can still take a voter under its reserve for some seconds.

**Test.** `TestWritesLeaveTheVotersTheDiskToCommitADeletion`, `TestPagesThatOtherStrandsHaveYetToSaveCountAgainstTheDisk` and `TestALogThatHasFilledTheDiskIsGivenBack` in `node`.
