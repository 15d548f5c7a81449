# A sleeping admin's `recover` went on from a removed admin's

A model found it, testing the changes to seats and recovery (`late-seats`).

**How it showed.** While an admin slept, another was appointed and removed. That one recovered, and a device followed it. The sleeper's `recover` then took that history, though a member in reach held the removal and every true commit.

**Cause.** It judged the earlier recovery by its own old roster, and left for it before copying anything. The fix for [second-recovery-ignores-first](second-recovery-ignores-first.md) widened that to founders appointed in its sleep.

**Fix.** It first copies the best replica of its own history, unless that is on a device named as lost, and judges again by that roster.

**Cost.** One more copy and survey, when there is an earlier recovery and a replica that stayed behind is ahead.

**Test.** `TestARecoveryDoesNotGoOnFromOneByAnAdminThatAMemberKnowsToBeRemoved`.
