# A steady download was cut off as idle

A model found this, in the part `memory-fixes`.

**How it showed.** A client that read 1 MB/s lost its connection after 4 MB, when another read waited for memory.

**Cause.** A blocked write counts as idle, and Linux wakes the writer only when much of a buffer of megabytes is free.

**Fix.** A large reply sets `TCP_NOTSENT_LOWAT` to 128 KiB, on Linux and macOS.

**Cost.** One more system call for each write of a large reply. A client whose own TCP window stays shut for 2 s still counts as idle.

**Test.** `TestALargeReplyWakesItsWriterForEachPartThatIsTaken` checks the socket's setting, since a test of the pace would depend on the machine's load.
