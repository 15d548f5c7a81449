# Contention

**The problem.** An application that reads a raw balance and decides in its own code conflicts whenever that balance changes during
its round trip. Forty members offer 400 payments a second, and the most popular payee is paid 84 times a second. With immediate retries, `hammer`
committed 103 a second for `payer`, with the worst member at 3% of the mean, and 78 for `both`. The targets are 300 and 200.
An earlier model had shown that backoff (271 and 165) and row locks held for a loser's retry (242 and 206) were not enough, least of all on mobile (170).

**The opening.** The leader validates by replaying digests. So a device may speculate as it likes and the leader may reorder as it likes,
and neither can break serializability. "One use of each value per round trip" is a limit on *devices*, not on transactions.

## Designs

| | On the device | On the leader |
|---|---|---|
| Plain | Retry at once | First come, first served |
| Chains (`bff5f63`) | Run the waiting transactions one on top of another, and send them together | The same |
| Rounds | One transaction at a time | Gather transactions that start from one committed state, and run the longest waiter first |
| Chains in rounds | Both | Both |
| With turns (`7efba27`) | Send 64 if told that it is near the front, and otherwise 2 | Offer twice as many turns as were just used |

A round-level model came first. It predicted 400 a second for every shape once chains and rounds were combined, even for `rowid`, whose limit
had been taken to be 10. All five were then built. The middle two rows are the final design with one constant changed.

Real nodes on a virtual clock, where only the network takes time (`go test . -run BusyStrand -full -v`, at `7efba27`). Each cell is
commits a second / aborts a commit / the worst member's share of the mean. Declines cap the rate near 388 and the share near 0.7.

| | `payer`, broadband | `payer`, mobile | `both`, broadband | `rowid`, broadband |
|---|---|---|---|---|
| Chains | 375 / 2.6 / 0.16 | 352 / 3.8 / 0.17 | 142 / 69 / 0.22 | 264 / 34 / 0.64 |
| Rounds | 211 / 0.3 / 0.57 | 110 / 0.4 / 0.55 | 97 / 1.5 / 0.67 | 8 / 20 / 0.19 |
| Chains in rounds | 387 / 0.7 / 0.66 | 384 / 1.3 / 0.65 | 373 / 16 / 0.61 | 372 / 18 / 0.64 |
| **With turns** | 386 / 0.7 / 0.65 | 383 / 1.2 / 0.65 | 378 / 3.3 / 0.61 | 379 / 3.4 / 0.64 |

`strandlab hammer` on broadband through Go agreed on the order. These are single runs of 10 s on 32 cores shared at a load average of 185 to 420,
so they are good for ranking only.

| Commits a second / worst share | Plain | Chains | Rounds | With turns |
|---|---|---|---|---|
| `payer` | 103 / 0.03 | 335 / 0.40 | 92 / 0.42 | 395 / 0.72 |
| `both` | 78 / 0.56 | 58 / 0.04 | 17 / 0.38 | 257 / 0.75 |

Chains give the rate and rounds the fairness. Turns change neither, but save four fifths of the wasted work, which over HTTP is the client's.
`peak --shape payer`, where 40 clients share one node and conflict with each other, went from 385 to 1,640 a second.

**The price** is waiting. When all 40 devices need one value, each has the turn every 40 rounds, so `both` has a median wait of 2 s. The rate
is at most one device's backlog a round. With 5 s of patience that is 50 payments, so it falls once a round takes over 125 ms. Building a chain is part of
the round and can't overlap the one before, which is why `both` is slower over HTTP: 2 ms for each transaction gives 227 a second in the simulation.

## What was wrong at first

- **Chains switched on at 4 conflicts in 8.** Guarded payments at their limit flip often enough to reach that, and their p99 went from 223 to 356 ms.
  It now takes 11 in 16.
- **Oldest first on the device.** At saturation the oldest transaction is about to be given up, so it expired in flight: 427 unknown outcomes in 12 s.
  Passing over those whose deadline is too near, and sending 2 rather than 4 out of turn, left 4. HTTP callers state no deadline, so after a second's wait the newest go first.
- **Waiting for the oldest device, whatever it had seen.** One that had missed a round had built on old pages and was sure to lose. On broadband 14 to 40% of rounds
  had no long winner, and 2 to 10% after the fix (`47e2127`). The simulation, with its even delays, had hidden this. A trace of real chains showed it.
- **Never holding back a one-shot.** Then the most popular payee could never read its own balance and pay: 44 attempts in 5 s. Now a device that loses three turns
  gets a hush of one round trip, for at most 1% of the leader's time. That payment took 1.8 s, and the one-shots' p99 went from 110 to 111 ms.

## Also tried or weighed

- **Pages with the verdict.** A device fed by a follower gets a round's pages half a round trip after its verdicts. Rather than add a second way to carry entries,
  a contended device follows the leader. The machine was too busy to measure the gain alone; the simulated p99 of `payer` fell from 712 to 524 ms with all of `47e2127`.
- **Compressing chains** (`78a27f6`, removed). On mobile, rounds went from 2.7 to 3.2 a second, but commits did not move: 292 and 323 without, 313 and 303 with.
  There a round's log entry still arrives about 85 ms after its verdicts, probably because it overflows the congestion window.
- **Readers before writers within a round** was not built. SQLite doesn't say which rows a query read, and finding out by trial takes thousands of replays a round.
  With chains the order changes the waits more than the rate: in the model even a random order committed all 400 `payer` payments a second.
- **Withholding a loser's verdict until its turn** needs no new message. It was not built, because callers that gave up meanwhile would get unknown outcomes.

## Overlap within a chain

A chain ran one transaction for each request cycle of its client, about 400 µs over HTTP, while six of eight cores idled. `peak --shape payer` with 40 clients committed
2,270 a second against PostgreSQL's 1,350. The host's speed varied by half between runs, so each step was run next to the one before.

| Step | Commits a second, before and after | Aborts a commit |
|---|---|---|
| Several places open at once. Each is replayed on the chain's end as it joins, and the overlap grows until a quarter conflict (`ceeb922`) | 2,270 → 3,050–3,300 | 0.33 |
| The same, until a third or a half conflict. Rejected | 3,300 → 3,090 and 2,320 | 0.5 and 0.9 |
| A reader goes before the link that spoiled it. No gain alone | 2,830 → 2,600 | 0.33 |
| Transactions with the same first query take turns. Little gain alone | 2,770 → 2,970–3,010 | 0.25 |
| Both of those | 2,770 → 3,110–3,350 | 0.055 |
| And places join as they end, and newcomers needn't wait for that (`5dbbfc0`), against the first step | 2,370–2,640 → 2,580–4,030 | 0.055 |

More overlap made things worse at first because the clients that lose come straight back: the line fills with payments from the busiest account, which conflict with each other.
Taking turns removes those conflicts and reordering removes the ones with credits, so neither shows until the other is there.

A link that conflicts in its own chain still goes to the leader. Failing it at once would save a cycle, but its predecessor may fail, and then nothing that it saw has changed.

Such links must not make a chain count as having lost its round. `ceeb922` called a chain lost only if half of it conflicted. That sent devices to the back with their payments uncommitted, and a test
with eight devices began to time out in 3 runs of 192, its p99 up from 1.7 to 2.4 s. Now the device marks the links that it knows are doomed, and overlaps less after each lost round (`1bcfe47`).

Building the next chain while one is in flight was not built. It must be replayed on the new state when that one lands, and by our estimate 40 clients in two halves would gain under a tenth.

## What a chain may show

Two holes were open at first. A rollback was free, so an application could say "insufficient funds" because of a payment that then failed. And a chain's base could be older than
a position that the device had shown while the chain was being built. Now every ending of a provisional transaction is validated, and a place waits for a chain that is new enough.

Go programs usually discard the error of a rollback, so there only `Update` and an explicit `Chained()` join chains. `BEGIN IMMEDIATE` still does: without that an ORM falls back
to the baseline's 170 payments a second, under half of what is offered. A Hrana client that discards the error of `ROLLBACK` or `close` has only the header to go by.

**That was the smaller hole.** Asked whether a default could mislead, we found that an uncontended `BEGIN IMMEDIATE` did, and misled a careful client too. It starts on a stale snapshot, of any age on a phone that has just woken.
An application written for SQLite runs its `UPDATE`, gets the `CHECK`'s error, rolls back and says "insufficient funds". That rollback was free and succeeded. The manual said to commit instead, which no ORM does.
Now every rollback of such a transaction is validated like a decline, for one read index. Commits are untouched.

A client that discards that error can't be helped after the fact, since it already has the rows. Before the fact there are two ways, and both cost what chains gain:
starting fresh adds a round trip to every payment, and showing only committed rows is the baseline above. It would also not be enough to stop chaining for clients that roll back, since their snapshots would still be old.
libSQL's TypeScript client throws from `rollback()`, and Go's sends a plain `BEGIN`.

We judged that wrongly: its `close()` drops the error. The default URL now [shows only committed data](committed-reads.md), and this section describes `/optimistic/`.

Guards that flip are [another matter](guards.md).

## A trace of every round

`both` over HTTP committed 142 to 244 a second, and we had put that down to the client's two request cycles for each link. Letting a chain build for 200 ms instead of 100 gave 162 and 187 against 195.
A line for each round then showed what else was lost. These are single runs of 12 to 14 s on six cores of a busy machine, so the counts are surer than the rates.

| Step | Commits a second | Aborts a commit | The first chain's links that commit |
|---|---|---|---|
| Before | 147–212 | 2.7–2.9 | 28–32 of 40–44 |
| Short chains pass over their own losers, and grow when they win | 207 | 2.9 | 31 of 41 |
| The lab's client calls its node directly, not through a forwarder (`77fa8c4`) | 181–227 | 3.0–3.4 | 28 of 41 |
| No second turn where only one fits (with the second row, `fde6ef4`) | 227 | 2.1 | 37 of 42 |
| A link whose caller gave up is sent anyway | 248 | 2.1 | 36 of 42 |
| And its cancellation waits for the chain (`8c106b6`) | 258 | 1.8 | 45 of 45 |

- **The spare turn was worse than waste.** Its chain came too late for one round in four, was held for the next, and lost there.
- **Chains broke at their eighth link.** That place goes to the oldest waiter, and an HTTP caller states no deadline. It gave up, the outbox sent its cancellation, that overtook the chain, and every later link had built on a payment that never was.
- **The forwarder was a wrong guess.** Removing it made no difference that we could measure. It stays out because no device has one.
- **Growth is for `payer`.** Two links a round are fewer than arrive on mobile, so even a device that nobody paid had to wait for a turn. In three pairs of runs side by side, 79–90% answered became 91–94%, and the median wait of 2.3–2.6 s became 1.8–1.9.

On 16 quiet cores the result is 244 to 269 a second. Sharing six busy cores with another such run, it is still 118 to 151.

## What is left

**`both` is bound by one device a round.** A round is 120 ms plus the winner's chain, which is 10 ms through Go and 50 to 100 over HTTP, where the node's own share of each link is 0.3 ms.
A turn comes every 40 rounds, which is 5 to 8 s, and payers give up after 5. So the median wait is over 2 s, and the rest go unanswered. Two long chains can't share a round, since each touches the popular accounts.
Choosing each chain's payments by payee would let them, but the node learns the payee only by running the transaction.

The same cycle sets the worst member's share. In 10 s a device has one turn or two, and an account at its limit commits three quarters of its payments, so a short run can give 0.45. The default 20 s mostly evens that out,
unless the rounds are slow: `rowid` on three cores, beside a compiler, had 0.499.

**`payer` on mobile is bound by the link.** A round's entry is 30 to 40 kB, and at 1% loss the congestion window takes two or three round trips to deliver it: it came 85 ms or more after the verdicts.
More winners make larger entries and longer rounds, which went from 335 to 375 ms. Only a congestion controller that tolerates loss would change that, and quic-go's can't be replaced.

## Shortening the winner's turn

Where all devices want one value, the rate is *N* / (*F* + *cN*). *N* is a device's backlog, which 5 s of patience holds to about 46. A trace on 32 quiet cores gave the fixed part *F* as 112 ms:
31 for the chain to arrive, 2 to run it, 75 to commit and answer, and 4 for the next device to apply the round. Its floor is 100. So 300 a second needs a link in *c* = 0.9 ms.
A link of `both` took 1.2 ms, which is two requests over HTTP. Over half of it is the client and the kernel.

| Attempt | Virtual clock, 1 ms a request | `hammer --via optimistic` |
|---|---|---|
| Before | `rowid` 214, and 224 by default | `rowid` 231–271, `both` 250–273 |
| Line up at the statement that conflicts, not at the first | 251; 228 | |
| One that can't move into its place stays on its old snapshot | 306; 272 | |
| A fresh chain doesn't linger for retries that can't come in time (all three are `bf18d9a`) | 279 by default | `rowid` 287, `both` 261, in single runs |
| A link's pages come from its own run, not from a second (`ad44635`) | | `both` 279, with a link of 1.1 ms |

Lining up late leaves one request inside the place, where there were two. It can't help `both`, whose first statement is the contended one.
At first it gained little. A payment whose guard no longer held in the chain went on alone, from the present state, and overtook its own device's chain. It took the first row id, and the whole chain lost.

Weighed and not built:

- **Handing the round to the next device before it has committed.** With the quorum's 40 ms taken out of the simulation, `both` went from 295 to 381 at 0.6 ms a request, and from 230 to 244 at 1 ms.
  It is the one change that would clear 300, but it shows a transaction other members' uncommitted writes, and we promise that it sees only its own device's.
- **Compressing chains, again.** About one round in twenty has a chain too large for the first flight, and loses 60 ms. That is 2%.
- **Running inserts side by side, with ids set aside.** Guards would no longer see the payments before them, and each that then failed would doom the rest.

We also looked for a way of running a transaction that could go. Both kinds of line now share one rule for where a transaction joins. `Optimistic()` differs from `Chained()` only in its free rollback and committed reads, which are released promises.
Without speculation row ids fall to 9 a second, and without sessions on voters a far-behind phone can't pay.

### Results

Not lingering at first applied to short chains too. That cost `payer` on the default URL about a tenth with 8 devices (40 to 45 a second on the virtual clock, against 43 to 50), and made its test fail now and then. It now applies only to long chains.
The `payer` figures below are from before that.

| `hammer` | Machine | Commit and seeds | Commits a second | Target |
|---|---|---|---|---|
| `rowid`, `/optimistic/`, 15 s | 16 of 32 cores | `f649b52`, 1511–1513 | 291, 307, 294. The worst share was **0.47**, 0.69, 0.61 | 280; 0.5 |
| `both`, the same | | | **263, 281, 278** | 300 |
| `payer`, the default URL | 8 cores, saturated in bursts | `4274e74`, 1521–1523 | **192**, 204, 208. One run on 32 quiet cores, at `bf18d9a`, gave 244 | 200 |
| `rowid`, the same | | | **182, 193**, 210. We got no run on 32 quiet cores | 200 |
