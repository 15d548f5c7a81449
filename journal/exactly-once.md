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
| How is a queued write answered after its verdict was dropped? | Keep every position; or only rejections | Only rejections. Queued writes run in order, so no rejection means committed. Positions came later, as [runs](#answers-that-used-to-be-lost) |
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

A sole leader with one unreadable page had the same fault in another form. Each try of the one program that needed the page ended the tenure, and others' payments took up to 775 ms in place of 40. With no other voter to take over, that program alone is now refused.
Pebble repeated a compaction that couldn't read with no pause at all, over 3,000 times in no time. A failed read of a table now waits 100 ms.

## Answers that used to be lost

| What was lost | Options | Choice |
|---|---|---|
| The outcome of a command whose connection broke | Key every write in the HTTP client; or in the command line | The command line. The lab uses the same client to play programs that send no key, and a key costs a row for 30 days. Its own keys store no results, or what a `DELETE` returned would stay in the pages |
| That of a shell's `COMMIT` | Send the transaction again; or ask about its key | Ask. The transaction died with the node. Asking must also rule out a copy that is still on its way, so it is a transaction that takes the key |
| Results over 256 KiB, with their leader | In the write's own entry; in entries ahead of it; sent to the device before the commit; as rows | As rows, staged like the write's other bytes. The first stalls everyone, the second is lost when the log is trimmed, and the third would let a one-shot write conflict. The price is that they reach every replica |
| The position of a queued write, for a backup | A row for each; a row for each message; runs | Runs of 48 differences, a byte or two for each write. A phone that queues one payment at a time would make the second as dear as the first |
| A doubt, when a node stops on a full disk | Space set aside; or ask the leader later | Ask later. No space is safe on a file system that copies on write. The id is marked, since for one that was dismissed the leader would wrongly say that it did not commit |
