# A voter that was emptied before a recovery never rejoined

Found by a model that checked records of clients' requests (`record`).

**How it showed.** It answered `no_quorum` for good, and `doctor` advised another `recover`.

**Cause.** With no roster it could not tell that the founder was an admin, and nothing told its user so.

**Fix.** It needs no roster now: the voters confirm a recovery, or [its user consents](../consent.md). Its errors, `status` and `doctor` say who has recovered the strand and what to do. Keeping the admins' keys in its tickets would have let a removed one capture it.

**Cost.** It needs that step, like every member.

**Tests.** `TestAVoterThatWasEmptiedBeforeARecoveryIsToldHowToRejoin`.
