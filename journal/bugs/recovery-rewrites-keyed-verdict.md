# A recovery that lost nothing changed verdicts

A model found it, checking recovery on the real programs.

**How it showed.** A keyed write whose caller had left was listed as `rejected`, for a failed `CHECK`. After a recovery it was `no_quorum`, which invites a retry. So was one that had been `invalid` because its key had committed.
A repeat of a cancelled key went from "cancelled" to "rejected on a history that the strand has left".

**Cause.** Each rejection is [put to the new voters](false-verdict-after-true-recovery.md), and the outbox took their answer even where they only remembered less: no reason once the device has confirmed hearing it, 512 bytes of a long one, and a conflict's code.

**Fix.** The outbox keeps a verdict that the leader upholds. A leader forgets a reason only after the device has confirmed it on that history, so it still holds.

The first guess was to have the leader ask the key first. That mends no write without a key, and would turn a doubt that never committed into "committed" once a later attempt had.

One verdict did need the key. If a recovery loses a write that has been dismissed, later ones pass it. A backup that sent it again was told that it was rejected, though its key had committed since.

**Cost.** None.

**Tests.** `TestARecoveryThatLosesNothingChangesNoVerdict` and `TestAWriteThatLaterOnesPassedGetsItsKeysOutcome`.
