# `recover` went on without a voter that was running

Found by a model that ran the lab's random faults.

**How it showed.** A recovery lost seven positions that had been read, and that a running voter held.

**Cause.** A voter that was silent for 15 s was taken to be gone, and so was one that was too busy to answer.

**Fix.** Only its relays or the admin can say so: see [consent](../consent.md#a-silent-voter).

**Cost.** Just after a crash, `recover` takes about 70 s unless it is given `--lost`.

**Tests.** `TestARecoveryDoesNotGoOnWithoutAVoterThatMayBeRunning`, `TestARecoveryWaitsForASilentVoterThatOnlyTheCopyNames`, `TestARecoveryStopsIfTheMajorityReturnsMeanwhile`, `TestARecoveryDoesNotFollowAnotherThatWorks`.
