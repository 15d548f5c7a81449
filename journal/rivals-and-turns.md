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
