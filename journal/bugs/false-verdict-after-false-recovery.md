# A removed admin captured a sleeping phone

Found by a model that checked records of clients' requests (`record`).

**How it showed.** An admin was removed, and ran `recover` in an outage. A phone that had slept through the removal sent it its payments. Back with the true voters, its outbox called writes rejected that the strand had.

**Cause.** Twelve seconds of silence passed for proof of a recovery, and [rejections were never asked about again](false-verdict-after-true-recovery.md).

**Fix.** A device follows only a recovery that the voters confirm or its user chooses: see [consent](../consent.md).

**Cost.** One step for each member after a recovery. New fields in `Appeal`, `Reply` and `Membership`, which the last release ignores: its voters confirm nothing, and its devices still follow on silence. An admin's link is 55 characters longer if its device votes.

**Tests.** `TestARemovedAdminCapturesNoSleeper`, `TestAFormerOnlyVoterCannotConfirmItsOwnRecovery`, `TestAnEmptiedDeviceTakesNoRecoveryFromATicket`, `TestAHostFollowsOnlyTheRecoveryOfAnAdminThatItKnows`, `TestRejectionsOnAFalseHistoryArePutToTheTrueVoters`.
