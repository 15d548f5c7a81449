# Remembering verdicts without a row for each

## The problem

Sending a transaction again must be safe, even years later from a backup. A row for each commit would do it, at 35
million rows a day on the busiest strand, and some 60 more bytes in a feed that has 400 for a payment.

## What is stored

One row for each *incarnation*, holding only the verdicts that its device has not yet confirmed. It is written once a
batch, padded to a power of two so that SQLite overwrites it in place. With it the feed measured 354 bytes a payment.

| Question | Options | Choice |
|---|---|---|
| When does an incarnation change? | When the disk's seal changes; or at every start | Every start. An undetected rollback would otherwise reuse ids, and a new write would be taken for an old one and lost. The price is one row of about 100 bytes for each run that writes |
| How is a queued write answered after its verdict was dropped? | Keep every position; or only rejections | Only rejections. Queued writes run in order, so no rejection means committed. A restored device gets the right state, with no position |
| Where do a one-shot's results live, for a resend after failover? | In the session row; in a cache on every voter; in the log | In a part of the entry that feeds leave out. Followers never parse it. A new leader reads it back only when a resend asks |
| What settles an unknown outcome? | Send it again; or cancel it | Cancel. It needs no stored body, and no payment happens hours after its caller gave up |
| Where does an idempotency key live? | On the device; in the strand | In the strand, for 30 days. It needs no local sync, and survives a restore |

## Holes that review found

"No rejection means committed" is only true if no number is ever skipped. Three things skip one: a damaged disk that
loses part of the outbox, a recovery that loses the session, and a write that is rejected because its device was removed,
which is deliberately not recorded so that a removed device can't grow the strand. The first version would have blocked the
outbox for ever behind the gap. Now the leader stores one rejection that covers the whole gap, and each submission says
at which position its device joined, so what was sent before a removal stays rejected after a new invitation.

One slow transaction pins its incarnation's window. Rather than refuse the device's other work, the device starts a new
incarnation when the window is full.

## A machine's trouble is no verdict

A leader with no room for a large sort's temporary files rejected the transaction as `too_large`, for good. That was deliberate: the only other path was a fault, which ends the tenure, and any member can ask for a large sort.
But it cost a queued write for something that another voter, or the same one a minute later, would have committed. Android has no usable `TMPDIR` by default, so there it was not even rare.
Reading the same code found two more: a failed read of such a file, and the system refusing SQLite memory, were both verdicts of `sql`.

There was a third path already, the refusal, which records nothing. By itself it would leave an outbox stuck behind one write for as long as that leader led. So temporary files also fall back to the data folder,
and a leader that is still short passes the lead on, at most once a minute in case all are. The data folder is not the first choice, or a full or hung disk would stop large stale reads, and a member could fill the disk that holds the log.

A review then found that one refusal didn't end a direct call: resends of a long transaction are dropped at the leader, and the device counts copies. A refusal now answers those too.
