# Committed reads under contention

**The problem.** `BEGIN IMMEDIATE` on the default URL started on the local snapshot and could join a [chain](contention.md). Every ending was validated, but an unmodified
`@libsql/client` calls `close()` in a `finally` and never sees that error. It said "insufficient funds" 10 times in 10 just after an acknowledged credit, and 70 of the 455 receipts that it was shown never existed.
No error after the fact can help a client that has the rows already. So the default now shows only fresh, committed data (`dae36ed`), and the old behaviour is at `/optimistic/`.
The same script then paid 10 times in 10, and none of 79 receipts was false.

That gave up chains, and with them all that had kept ORM code alive under contention. The targets were 200 commits a second for `payer` and for `rowid`, out of 400 offered by 40 devices.

## What is possible

A raw balance that must be committed can be used once a round: the device's second payment would have to be shown a balance that doesn't exist yet. So `payer` is bound by 40 devices × 8 rounds a second, less the declines.
An automatic row id is worse, since all 40 want the same one: 9 a second. But an id shows nobody's data, so it may be guessed. The leader's replay already refuses a wrong guess, so ids still rise in commit order with no gaps.

## Designs

Real nodes on a virtual clock, on broadband (`go test . -run WithCommittedReads -full -v`). Each cell is commits a second / aborts a commit / the worst member's share of the mean, from one run of 20 s. Repeats of one design differed by 2 to 3%.

| | `payer` | `both` | `rowid` | `rowid`, 8 devices offering 14/s |
|---|---|---|---|---|
| Retry at once (`4f62968`) | 251 / 18 / 0.04 | 161 / 38 / 0.28 | 9 / 833 / 0.19 | 9 / 14, and over 5 s at p95 |
| Line up, one transaction to a chain (`6269248`, removed; it has the rests) | 267 / 0.38 / 0.63 | 106 / 2.4 / 0.63 | 9 / 7.8 / 0.94 | 8 / 4.7, and over 5 s at p95 |
| Speculate within a chain (`7920d47`) | 265 / 0.24 / 0.69 | 85 / 3.1 / 0.55 | 364 / 1.9 / 0.66 | 12 / 3.0, p99 4.3 s |
| And losers rest (`7deb1e5`) | 271 / 0.24 / 0.65 | 108 / 2.3 / 0.61 | 368 / 0.46 / 0.69 | 12 / 2.7, p99 3.1 to 4.7 s |
| And up to 2 rivals | | 142 / 7.5 / 0.50 | | |
| Or up to 6 (`86b8e91`, removed) | 273 / 0.24 / 0.66 | 152 / 10 / 0.49 | 359 / 0.81 / 0.74 | 12 / 2.6, p99 3.6 s |
| No rivals; the turn always waits for retries | 237 / 0.25 / 0.62 | 102 / 2.3 / 0.62 | 286 / 0.40 / 0.70 | 12 / 1.9, p99 1.7 to 2.4 s |
| **It waits only if it has little else** (`191c684`) | 272 / 0.24 / 0.68 | 105 / 2.4 / 0.62 | 372 / 0.45 / 0.75 | 12 / 2.0, p99 2.1 to 2.4 s |

- **Plain retries were not the collapse that we expected for `payer`.** They commit 251 a second. But the most popular member gets 4% of the mean, and a quarter of all payers get `unknown_outcome`, since they give up in flight.
- **Speculation** runs each statement twice: on the chain's pending state, whose record is sent, and on the committed state. An answer is shown only if both give it, but for automatic ids. If they differ, the
  statement waits for the head of a later chain, and the transaction is replayed there. That wait replaces an abort, and needs no knowledge of which rows a query read.
- **The committed twin must take the guessed id too,** or the next statement's foreign key fails on it. SQLite has no hook for the next row id. Raising `sqlite_sequence` works only for `AUTOINCREMENT`, and a placeholder row would meet constraints
  and be visible. So the twin inserts as usual and then moves the row, with triggers off. Where that leaves any difference, as when a trigger has copied the id, the two disagree and the transaction falls back to waiting.
- **A transaction lines up at its first statement,** and only if others that began alike have conflicted. A plain `BEGIN` doesn't say whether it will write, and readers would otherwise wait seconds in line.
- **Rests** came from a trace on a saturated machine, where `rowid` fell to 41 to 95 a second. In each round 39 devices ran two transactions in vain, at the very moment when the winner was building its chain, at 10 ms a link.
  Now the leader tells a loser to sit out half the rounds that are ahead of it. On quiet cores the rate barely moves, but the aborts fall by three quarters and the whole run's processor time by 17%.
- **Rivals** are further transactions on the committed state, sent in case the first loses. They find payees that nobody has touched, which is also why plain retries score 161. They cost three to four times the aborts, and take the worst member to the limit of half the mean. We kept fairness.
- **A fresh retry needs a read index,** 60 ms, and so missed the turn that its device had waited for. Waiting for it halves the tail at a low rate. At a high one it only lengthens every round.
- **The line starved its oldest.** After a second it serves the newest, and kept only a chain's eighth place for the oldest. Chains of one have no eighth place, so a closed loop of 16 clients left some waiting the whole 15 s.
  Giving the oldest every eighth chain would spend those on callers who are about to give up. So whoever is still there after 6 s goes first.

Weighed and not built: ids handed out by the leader in advance. Commits would have to wait for every lower id or leave gaps, and the replay would need that same missing hook.

## On real processes

`strandlab hammer --via http --duration 15s` on broadband and 32 quiet cores, at `213e657`, with seeds 1 to 3. No run had a violation.

| Shape | Commits a second | Aborts a commit | Worst member's share | Waits |
|---|---|---|---|---|
| `payer` | 239, 248, 241 | 0.25 | 0.63 | A median of 0.5 s; 27 to 29% give up after 5 s |
| `rowid` | 228, 240, 235 | 0.47 | 0.58 | A median of 3.9 s; 34 to 36% give up |
| `both` | 101, 101, 98 | 2.3 | 0.63 | 69% give up, and 87% of those who pay the worst-served payee |
| `guarded` | 389, 389, 381 | 0.01 | 0.61 | A median of 174 ms, and a p99 of 235, 191 and 232 |

Before the rests, `rowid` gave 228 to 232 with 2.0 aborts, and just after them 227 to 244 with 0.5.
`guarded` misses its 190 ms: about 1% of payments conflict, and then need another read index. Nearly all are guards that the device's own payment in flight had flipped.
Since that run a fresh transaction [waits for such a payment](guards.md#over-http), as an optimistic one does. On the virtual clock its aborts fell from 0.007–0.011 a commit to 0.001 at most, in three runs each.

## What bounds it

Over HTTP a link takes three request cycles, and the winner's chain can't be built until the round before has ended. So a round is about 200 ms, a turn comes every 8 s, and payers give up after 5.
`both` is a matching: each round can commit only payments that share no account, and the popular accounts are in most of them. Where all devices want one id, each waits for as many rounds as there are devices, however low the rate.
