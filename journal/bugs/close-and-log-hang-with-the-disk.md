# `Close` and the log waited for a hung disk

A model found both by reading, and Go tests then showed them.

**How it showed.** `Close` returned only when the disk did. And a node whose log was a file on that disk, or a pipe that nobody read, stopped at its next line, so that a leader couldn't hand over.

**Cause.** Closing saves pages and counters, and a line is written by whoever logs it, under any lock that it holds.

**Fix.** `Close` leaves the work to another goroutine, and tries a small write every 3 s. If that hangs for 15 s it closes the sockets and returns `overloaded`. A limit on the whole would have cut short a slow checkpoint.

The programs' log has its own goroutine too. A caller waits 0.1 s for its line, so a crash still loses none unless another is being written. After that, lines are held up to 1 MiB, and then dropped and counted.

**Cost.** The folder stays locked until the disk answers. An application's own `Logger` is still called directly.

**Test.** `TestCloseDoesNotWaitForeverForAHungDisk` and `TestALogThatTakesNoMoreStopsNobody`.
