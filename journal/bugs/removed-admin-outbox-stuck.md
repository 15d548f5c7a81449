# A removed admin that had recovered kept false verdicts

Found by a model that checked records of clients' requests (`record`).

**How it showed.** An admin was removed while offline, and ran `recover` in an outage. When the voters returned it learned of its removal. One queued write stayed "committed" though the strand never had it, and the next stayed queued for ever.

**Cause.** That ruling on an appeal only set `Removed`. The device stayed on its own history, whose only voter was itself and no longer voted.

**Fix.** It is a move like any other, which records the removal in the same step. The outbox is rechecked with the voters that gave the ruling.

**Cost.** None.

**Test.** `TestARemovedAdminThatRecoveredSettlesItsOutbox`.
