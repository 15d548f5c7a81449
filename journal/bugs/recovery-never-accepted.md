# A device that restarted often never followed a recovery

Found by a model that checked records of clients' requests (`record`).

**How it showed.** A storage device that ran for ten seconds at a time gave no fresh read, however long it ran in all.

**Cause.** The 12 s of silence that it waited for began again at each start.

**Fix.** That wait is gone. [Consent](../consent.md) is saved before `join` returns, and a confirmation takes one round.

**Cost.** One step for each member.

**Tests.** `TestAMemberFollowsARecoveryByALinkThatStaysUnused` crashes the device just after the step.
