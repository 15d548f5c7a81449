# Halving the wait: `Expect` and early verdicts

## The problem

On broadband a woken phone's payment had a floor of 160 ms: 60 for the probe, 30 to the leader, 40 to a follower and back, and 30 home. The wires need only 80: to the leader, to a follower, and home.
Forty members who contend for rows are bound by the same cycle, since each round is built on the last one's commit.

## The probe

It can't be dropped, since it is what [makes a refusal final](final-refusals.md). But it can be over before the tap. `Expect` sends it at once, and again just before each proof lapses, for 30 s.
The rule for sending is the old one, so with no majority the proof lapses and the payment is refused.

| For a second payment that nobody announced | Why not, or why |
|---|---|
| Believe a proof for the 3 s that a phone lingers | A write could end in doubt 3 s into an outage, and the manual promises 2 |
| Renew the proof after every payment | About 0.3 kB on the phone's link for each renewal, and two answers from hosts, for a payment that seldom comes |
| **Date the proof from its question** | The quorum was there after the question left, so 1.8 s from then keeps the promise, and costs nothing |

So a second payment needs no probe within 1.8 s of the first, or within 30 s of `Expect`.

The longer proof broke something else. A crowded host turns phones away at their probes, and a phone that came back after 1.6 s no longer sent one. In the test of that, 1,228 payments reached a leader that could serve 500.
A device that has just been turned away now gets only the old second, and 494 do.

## The last hop

| Option | Why not, or why |
|---|---|
| A follower tells the device that the entry has committed | It can't know that the leader has synced, unless the leader syncs before it sends. That puts two syncs in a row, and works only for three voters |
| Each voter sends its acknowledgement, and the device counts by term, index and council | The leader must send the results ahead. One that has been replaced would then show a removed device rows of transactions that are later ordered after its removal |
| **The same, with the leader's message sealed, and a part of its key with each follower** | Opening is counting. No program can read what has not committed, and the device needs no terms or seats of its own |

The device names the followers, since it knows with which it has sessions. If one of those is slow the ordinary verdict comes 20 ms later, so nothing is resent. The argument is in `internal/commit/early/doc.go`.

**The model** has three servers, with crashes, late and partial appends, and one write. `go test ./internal/commit/early -whole` visits 5.4 million states: three terms, or two with a clone or a change of voters. It has no fourth server, no second clone and no removal of a member.

| A broken rule | What the model finds |
|---|---|
| A follower, or the leader, speaks before it syncs | A leader without the write, after one crash |
| An acknowledgement in a later term counts | The write is lost, as in figure 8 of the Raft paper |
| A minority is asked, or a seat that doesn't vote | A leader without the write |
| A clone's original may still be asked | The same |
| A read goes by the commit index | A fresh read misses the write |

**The simulation** found nothing in 200 seeds with every direct write asking, nor in 320 with the rule below. But at first it caught `early-before-synced` in none of 100 seeds, and `read-behind-early` in one.
It now has a fault that keeps the followers' answers from the leader, and catches them in one and two. That is still weak, so scripted tests in `internal/device/node/early_test.go` hold each rule, and each failed when its rule was taken out.

## What each gains

`strandlab cold`, with 25 or 45 s of rest and 300 payments of each kind, with data in memory. Each figure is the median and the p99 in ms, of one run.

| | `broadband` | `lte` | `3g` |
|---|---|---|---|
| Neither | 163; 167 | 241; 266 | 700; 1,220 |
| Early verdicts alone | 145; 150 | | |
| `Expect` alone | | 143; 157 | 369; 461 |
| Both | 82; 86 | 122; 137 | 345; 434 |

Forty members who read both balances commit 167 a second on the virtual clock, and 209 when the entries come with the early verdicts.

## What early verdicts cost

`density --quick --strands 1000`, four windows of 8 s for each figure, in two alternating runs beside other work.

| For each payment | Never, at 400 a second | Always | Never, at 2,000 | Always |
|---|---|---|---|---|
| The median wait, ms | 105 | 86 | 107 | 87 |
| Hosts' ms | 1.23 to 1.75 | 1.48 to 1.76 | 0.67 to 0.81 | 0.68 to 0.77 |
| Relays' kB | 2.15 to 2.41 | 2.78 to 3.04 | 1.64 to 1.70 | 2.22 to 2.25 |

The hosts' time is within the noise of these runs. The bytes are not: 0.6 kB is a twelfth of what volunteers' relays can spend on a payment, and 20 ms is no more than that of a cold payment on `lte`.
So only an announced write asks, or a contended device's chain. An announced payment takes 3.6 kB on the phone's link, against 2.4: 0.5 for the early verdict, and the rest for one renewal while the phone lingers.

**Fresh reads** wait for any entry of which the leader has spoken, which by arithmetic is up to 30 ms. A payment that reads first, in a busy strand, would lose more than it gains.
So a leader that has been asked for a read index within the last trip between voters speaks early only to contended devices.
With every write asking, `hammer --shape guarded --via http` then has a median of 178 ms, against 174 and 185 with none.

## Wrong guesses

- A batch counted as too bulky to wait for if it had many pages for each verdict. But a round's verdicts all ride in its last batch, so two rounds in three got nothing early, and the forty members made 181 a second. The test is now the delta's size.
- Marking the voters' words as unhurried was to save their acknowledgements. It saved nothing that `density` could show. It stays, since they are not worth resending.
