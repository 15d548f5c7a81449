# A very large write kills a voter with little memory, at each start

A model found this, in a run with capped memory. It is open.

**How it showed.** A write of 490 MB killed a voter that was capped at 300 MB, and each start applied it again. The manual asks for four times the changed pages in memory.

**Cause.** Decoding a delta holds all its pages in memory, and they stay there until the next checkpoint.

**Options.** None has been built. A voter could copy the pages, [as a phone does](bug-large-write-kills-phone.md), but only if another voter has applied the entry, and it would not vote meanwhile. Voters could name a limit, as they do for their disks, but a process doesn't always know its cap, and one small host would then limit the strand. A decoder that writes to the page file would end it, and needs the store to install pages while it reads the old ones.

**Test.** `TestDecodingAWriteTakesLessMemoryThanItsPages` is expected to fail.
