# A small leader refused a slow write that a majority had room for

A model found it, testing the fixes to consensus (`rload`). It came with the same rule as [the write that was passed for ever](small-leaders-pass-write-for-ever.md).

**How it showed.** Three hosts allowed 20, 100 and 100 MB, and the first led. A write of 24 MB that ran for 1.5 s was refused as `disk_full`, with the advice to delete something. It depended on the timing: slower ones committed.

**Cause.** A leader hands over only to a voter that has spoken in Raft within a second, and an answer about room isn't that. On a quiet strand none had. The leader called them for a next try, but made none.

**Fix.** It tries again for the 2 s for which it already waited for an heir.

**Cost.** If no heir answers, the refusal comes 2 s later.

**Test.** `TestASmallLeaderPassesOnALargeWriteThatTookLongToRun`.
