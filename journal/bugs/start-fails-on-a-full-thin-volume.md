# Three more ways to fail a start on a disk that takes no writes

A model found these, attacking [the first fix](start-hangs-while-syncs-fail.md) on real ext4.

| How it showed | Cause | Fix |
|---|---|---|
| On a thin volume that was still full, the start failed with `EIO` from `stopped` or the end of a log | Those were blocks of a failed sync. A sector counts as bad only if the disk takes a write | An unreadable `stopped` counts as missing. After 5 s a last try reads such blocks of the logs as zeros. It fails, and changes nothing, unless the pulse shows that nothing is missing |
| After a power cut, a read-only disk opened no strand that had just been saved | Its roots differed, and confirming one needs the file open for writing | It is read, and stays in doubt |
| On a read-only disk, a folder of the last release hid a commit that it had shown | That release didn't sync its pulse, so a write that the pulse lacked may have been shown | A segment's salt says whether its writer did |

A start there also failed if the API's last port was taken, since the token may have leaked and can't be replaced. The node now starts with a new token, which it writes once the disk takes it. Until then no client can use the API.

**Cost.** A salt has 48 random bits, and not 64.

**Tests.** `TestBlocksOfAFailedSyncStopNoStartOnADiskThatStillTakesNoWrites`, `TestPagesWhoseRootsDifferAreReadFromAReadOnlyDisk` and `TestTheLastWriteOfAProgramThatDidNotSyncItsPulseIsShown`.
