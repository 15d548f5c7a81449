# A relay that was over a second away witnessed few commits

A model found this on real processes, while it timed an only voter's first call.

**How it showed.** At a round trip of 1.2 s, six writers made 22,569 commits in 40 s, nearly all with no wait for a mark. The manual promised one from any relay that answers within 2 s.

**Cause.** Each step had 2 s, whatever it involved. A filing waits for the one before it, and so may take two round trips. A run's first reading takes two and a second. After a step had run out, commits went on unmarked for 3 s.

**Fix.** A filing gets one round trip more. The first reading gets 7 s, if a relay is known to work and to be within 2 s. In steady load at 1.2, 1.5 and 1.9 s, every commit then waited for a mark.

A relay that is further away [still witnesses nothing](../receipts.md#why-it-cant-wait-for-ever). One whose round trip suddenly grows to over a second is taken for dead at first, and misses a few seconds of commits.

**Cost.** At those distances a commit takes three round trips, where most took no time. The slowest of six writers took 7.4 s at 1.9 s. A near relay costs what it did.

**Test.** `TestAnOnlyVoterWaitsForARelayThatAnswersWithinTwoSeconds`.
