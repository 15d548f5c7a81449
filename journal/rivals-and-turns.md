# Rivals and turns

## The problem

Forty members who read both balances on the default URL committed 101 payments a second, against a target of 200. A balance that must be shown committed can be used once in a round, so a round's winners are a matching of accounts.
Each device offered one payment, and about 11 of those shared no account. And two devices that inserted with automatic ids each lost half their transactions for good, since chains began only at 11 conflicts in 16.

## Why the leader doesn't lock rows

The plan was for devices to say which rows each waiting transaction reads, and for the leader to grant each row as its last commit lands, with no rounds. Its model assumed that a waiting payment's payee is known. It isn't.
An application names the payee only once it has been shown the payer's balance. That balance changes within a cycle, so the transaction then has to conflict, and its retry is a new transaction that nothing ties to the old one.

So we modelled what can be known. The model has `hammer`'s traffic, 60 ms for each retry's read index, and no loss. The first three rows were not built.

| Commits a second; conflicts a commit | A cycle of 90 ms | 110 ms |
|---|---|---|
| Row locks, if payees were known for free | 214 | 188 |
| Row locks, asked for once the payee is known. That adds 60 ms to the payer's cycle | 160 | 142 |
| No rounds. Each device sends six rivals, which are judged as they come | 196; 7.2 | 170; 7.8 |
| Rounds, with one transaction from each device | 152; 1.9 | 126; 1.9 |
| Rounds with six rivals, the longest waiter first | 192; 12.9 | 166; 12.1 |
| **Rounds with four rivals, matched by their rows** | 202; 7.8 | 177; 7.2 |
| The same, and payments to popular accounts are told of their conflicts late | 205; 5.7 | 183; 5.9 |

Rounds do best because they free all rows at one moment. They stayed. The last row was not built: half of all payers give up, and they would do so inside `COMMIT`, in doubt.
Offering the newest waiters in place of the oldest cost a fifth, since those have just lost. A greedy matching that counts again after each choice gained only 1.5% over one sort.

## Rivals

[An earlier try](committed-reads.md#designs) reached 152 a second and starved the popular accounts, since the leader took rivals in the order of their devices. Now:

- A device names the rows that a transaction has read and changed. SQLite has no hook for reads, so those are the rows in which a value that it was shown is replaced.
  Hashing the queries would have missed `WHERE id IN (?, ?)`. All written rows would have made `balance + ?` clash with the payee's own payment.
- The leader runs first the transactions whose rows the fewest others want, but before them any device that has lost three rounds. Replay still decides, so a false hint costs only time.
- It asks for rivals only where several rows are shared and several devices have won. So `payer` gets none.

| Step, each with those above | Virtual clock | 32 quiet cores |
|---|--:|--:|
| Before | 105 | 101 |
| Four rivals, matched (c7fb9425) | 167 | 147 |
| Always the oldest, and three lost rounds in place of two (6e449165) | 180 | |
| Early verdicts, which bring the entry too | 209 | |
| Beaten rivals are not replayed, a round is one entry, and its wait counts from its first device (91c6f7c6). These were not measured apart | | 183 |
| **Six rivals** | | **188.5, 188.9, 189.2** |
| Nine | | 188 |

**That misses 200 by 6%.** The three figures are seeds 1 to 3 of 20 s, from a build with a line of trace for each round. The worst member had 0.58 of the mean, and no audit found a violation.
On six cores four rivals gave 133 and 140, since all forty devices run theirs at the same moment. `payer` gave 293 and `rowid` 295, once each.

A round has 19.5 winners and takes 103 ms, where the wires need 80 and the target 97:

| Part | ms |
|---|--:|
| The leader runs the round | 3 |
| The entry is encoded, synced and sent to forty devices | 5 |
| Each device syncs it before showing it. With data in memory the rate was 193 | 3 |
| Each runs six rivals, of two HTTP requests each | 8 |
| The round waits for the last device | 4 |

With c7fb9425, two, three, four and six rivals gave 121, 129, 142 and 153 a second, in rounds of 117, 119, 124 and 128 ms. Those are single runs of 10 s.

Forty accounts allow at most 20 winners, so only a shorter round can gain more. A later profile of the whole run, on 24 cores and under `perf`, gave 173 commits a second.
The nodes spent 37% of all samples in system calls and 20% in Go's scheduler, which overlap, and 5% in running statements. So faster SQL would gain little. Nothing was changed.

**What failed.** Losers begin again just as the next rivals run, so we held their conflicts back until those had left. That gave 142 against 147, and 6e449165 took it out.
Early verdicts at first gained nothing: a round's verdicts are added at its end, so its batch looked like a bulky write, and was split.

**The price** is 11 conflicts a commit in place of 2.4, and so the application's work. One that gives up after a few tries fares worse. The oldest are also those most likely to hang up in flight, if they state no deadline. We did not measure that.

## Three rivals that can win

**The claim above that only a shorter round could gain more was wrong.** Twenty more accounts are only ever paid, by 9% of payments, so a round of 100 ms has room for 21.7 winners. Quiet payees are scarce too, so the bound is about 217 a second at 100 ms, and 240 at 80.
A model of the rounds gave 190 at 103 ms, as measured, and 1.5 more for each millisecond saved.

A trace of each round showed that all forty devices work in the same 13 ms, and that no function stands out there. So the work had to be less, and that meant fewer rivals.
Six were needed because a line is mostly payments to the few popular accounts: the others have left it.

A retry can be tied to its loser after all, by when it begins. So a device now tells its losers one at a time, and the next transaction to begin within 5 ms inherits the rows as its *subject*. Subjects take turns, and one with many waiting gives way. A wrong guess changes only the order of the line.

| In the model: commits a second; conflicts a commit | 103 ms | 92 ms |
|---|---|---|
| Six rivals, oldest first | 190; 11.2 | 206; 11.5 |
| With augmenting paths in the matching, as all below have | 194; 10.9 | 208; 11.4 |
| Three rivals | 179; 5.5 | 195; 5.7 |
| Three, with the fewest losses first | 182; 5.4 | 199; 5.6 |
| Three, by turns of subjects | 191; 5.1 | 207; 5.3 |
| And crowded subjects give way | 196; 4.9 | 212; 5.1 |
| **And each lost round moves a device up** | 199; 4.8 | 215; 5.1 |
| The same, with four lost rounds before it goes first. The worst member's share falls from 0.59 to 0.53 | 201; 4.8 | 216; 5.0 |
| The leader plans each round ahead from the whole backlog, and devices run only what is planned or new | 204; 1.9 | 218; 1.8 |

The last was not built. It would have the shortest round, but needs new messages, and rests wholly on the guess.

These are single runs of 15 s on 32 quiet cores, from builds with the trace:

| Build | Commits a second | A round, ms |
|---|---|---|
| Before, in runs of 10 s | 188.5, 190.0, 189.5 | 102 to 106 |
| Four rivals, and augmenting paths | 187.7, 185.8 | 99, 100 |
| Four, and turns of subjects | 195.7, 195.0 | 100 |
| Four, with both | 197.1, 196.7 | 100, 101 |
| Three, with both | 195.6, 193.9 | 98, 99 |
| And crowded subjects give way, and the leader asks its followers before it seals | 201.5 | 98 |
| **And losers wait an eighth of a trip** (f86c2aae) | 202.6, 205.9, 205.9 | 95 to 97 |
| The same with four rivals | 203.9 | 97 |
| The same with no guess: three rivals; four | 187.1; 191.3 | 95; 97 |

So holding losers back, which had failed on the first try, gains about 2%. **An application that waits before it retries gets the last row:** the old rate, with half the conflicts.

A round now spends 3 ms at the leader, 1 at the follower, 3 in reaching forty devices, 3 in their syncs to one shared disk, and 4 in their applications.

**A confirmation on new seeds did not hold.** At fce1cb07, runs of 20 s gave 204.1 and **174.7**. The machine's host withheld 17 and 116 s of processor time from those two series of 135 s, against at most 3.6 s from any run above.
That is the likely cause, but there was no trace to show it. A third seed's output was lost to a mistake in the script, and no run was repeated. So the margin is 1 to 3% on a quiet machine, and none on a busy one.
The same two seeds gave 270 and 290 for `payer`, 286 and 290 for `rowid`, and 387 and 392 for both `guarded` and `oneshot`, in runs of 10 to 12 s. All but `rowid` ran at once. The worst member had 0.51 of the mean, in `payer`.

We then ran all three seeds once at d7cdf7ea, on another machine: 202.7, 206.3 and 214.4, with 82, 36 and 10 s withheld. The second is the seed that had given 174.7. The worst member had 0.65 of the mean.
An announced payment's p99 was 87.1, 88.7 and 87.5 ms, in three runs of `cold` at once, with data in memory.

Other sizes ran on the virtual clock, where work takes no time and so fewer rivals shorten nothing. Each is one run unless it gives a range.

| Members; offered a second | Before: commits a second; conflicts a commit | After |
|---|---|---|
| 4; 40 | 25; 9.0 | 25; 4.3 |
| 8; 80 | 46; 9.4 | 48; 5.0 |
| 20; 200 | 116; 10.8 | 120; 5.1 |
| 20; 200, on `mobile` | 66; 8.7 | 68; 4.0 |
| 60; 600 | 309; 12.5 | 316; 6.3 |
| 40; 150, in five runs | 114 to 119; 8.2 to 9.8 | **112 to 115**; 7.5 to 7.7 |

The last is a loss of about 3% where lines are short. Neither more rivals nor telling losers at once undid it, and we didn't find its cause.

## Turns

Closing the gate sooner would not have helped two devices: both would send a chain to each round, and one would lose. So a device whose insert has conflicted now asks for the turn before each chain.
The request is an empty question, so the courier resends it and follows a new leader as for any transaction. Its answer leaves with the round of the device before, so no time is lost between turns.

| Single runs | Before | After |
|---|---|---|
| Two devices of nested creates, on the virtual clock: commits; conflicts | 137; 117 | 148; 0 |
| `rowid`, 8 devices at 14 a second: conflicts a commit; p99 | 2.0; 2.1 s | 0.01; 0.7 s |
| `rowid`, 40 devices at 400: commits a second; conflicts a commit | 372; 0.45 | 382; 0.04 |

At first a loser kept the turn, to spare it the asking. After a change of leader, one run in nine then had a device that thought it had the turn, never asked, and lost to each holder.

A device forgets after a minute that its transactions conflict, so each has a conflict or two a minute. One that is given the turn and has gone costs the rest up to half a second.

**Unused turns.** One that kept asking and never sent a chain cost them that every time. In a scripted minute, two devices beside it had 171 turns of a possible 600.
It is now passed over for four times as long as it kept others waiting, and they have at least 470. Time in which nobody waited isn't charged, so a lone device whose caller gave up loses nothing.
Serving the least served first would not have done: between two devices' turns the idler is often the only one asking. A device that uses each turn, but late, still holds it for up to a second, as one on a slow link must.

## The margin of 220

The target is now 220 a second for `both`. **Nothing was changed for it.** At 21.7 winners at most, and about 19.5 in practice, it needs a round of 89 ms where the wires take 80 and the rest 16.
Those 16 are five parts of 1 to 4 ms, of which two are syncs, and [each sync has since been doubled](synced-pulse.md). They can be measured only with a quiet core for most of the forty devices.
The one design that the model puts near it is the leader's plan of each round, above, at 218 with 92 ms.
