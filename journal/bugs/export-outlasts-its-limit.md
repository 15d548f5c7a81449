# A phone's export waited for a hung disk past its time limit

A model found it, testing the clients (`tclients`).

**How it showed.** `Export` with a limit of 2 s, to a disk that hung, returned only when the disk answered.

**Cause.** It wrote and synced the file in the caller's thread, and no deadline ends those calls.

**Fix.** The mobile package leaves the work behind half a second after the limit, and returns `timeout`. When the disk answers, that work removes its partial file.

**Cost.** If the disk hung in the very last step, the whole export still appears afterwards. In Go, `Strand.Export` still waits, so that a program which then ends leaves no partial file.

**Test.** `TestACallThatHangsEndsByItsTimeLimit` shows the wrapper. The export itself was tried by hand on a frozen file system.
