# A large write to slow disks takes a minute

A model found it, testing the fixes to recovery (`late-rec`). **It is open,** and 9df918d has it too.

**How it shows.** With every voter's syncs at 300 ms, a write of 6 MB is answered after 60 s, and so is a small one that the same device sends behind it. At 100 ms it takes 24 s, at 30 ms 3 s. Nothing is lost, but an answer is promised in 30 s.

**Cause, by reading.** A large write is staged a chunk to a commit, and a chunk grows only while it commits almost as soon as the quickest did. A chunk that waits for the sync before it takes twice as long whatever its size, which passes for a queue on the link. 92 chunks of 64 KiB at 600 ms are 55 s, which fits.

**Why it is open.** No fix was built. Two were worked through. Allowing a delay in proportion to the quickest commit lets chunks hold up other members' payments for two more round trips on any long path. Taking the smallest chunk's time as the baseline makes chunks swing between 64 and 128 KiB on a slow link, which doubles the wait there. Telling disk from link needs the voters to report their sync times.

**Test.** `TestALargeWriteIsStagedInHalfAMinuteOnSlowDisks` is expected to fail. It gives those times to the pacer alone, since a sync that sleeps under a lock stops the virtual clock.
