# A light device from the full device's parts

## The problem

A browser tab can't afford a replica: a trial build with SQLite peaked at about 500 MB in Chromium. The lab can't afford one for each of very many phones either.
A full device could already do without a copy, but it still opened Pebble and an empty replica, and nearly every package reached SQLite or Pebble through its imports.
`mesh` imported `relay` for the type of an address, and so Pebble for one file lock. `join` reached the engine through `roster`, for one interface.

## Options

| Option | Result |
|---|---|
| Build tags that hollow out the replica's methods | This was the trial: 22 MB of wasm, 5.1 in gzip and 3.7 in brotli, or 37, 7.9 and 5.5 with Pebble. Pebble needed a patched copy, and nothing would keep a hollow method from being called |
| A new small client on `courier` | Not built. It would repeat the rules on which right answers rest: numbering, doubts, keys, deferred writes, lost sessions and recoveries |
| Cut the existing parts loose from the replica | Chosen: 17.2 MB, 4.1 in gzip and 2.9 in brotli |

The last figures are of a stripped program that calls each of the device's operations, over `mesh` and `kv.Memory`. It lacks the trial's WebSocket, browser storage and bridge to JavaScript, so the comparison flatters it. It has been built, and not run, as wasm.

## The seams

| Taken from | Into | What |
|---|---|---|
| `engine` | `programs`, `sqltext` | Programs, records and results; the lexer, and a statement's shape |
| `relay` | `relayaddr` | Addresses, and their ranking |
| `sequencer` | `protocol` | The digest under a key, and two limits |
| `store` | `kv` | Four methods, and five more for a disk that can fill or hang |
| `local`, `node` | `member` | The membership, the courier, and outgoing calls |
| `txn` | `localtxn` | All that needs a replica. What is left is the same on both devices |
| `strand` | `contact` | Links, and changes of voters and relays |
| `recovery` | `arbiter` | Which history a device is on |
| `mesh` | `mesh/meshmetrics` | Prometheus |

Two guesses were wrong. The codec looked like four files, but a remote transaction must know from a statement's text whether it writes, so the lexer had to move too.
And `roster` looked as if it needed splitting, but it needed only `System` to be declared elsewhere.
After all the moves, one call of `sqlite3.Quote` still brought in the whole of SQLite. The test of imports found that.

`txn` used to have one type for a transaction in either place. Now `Tx` keeps what is the same in both (keys, effects, retries), and the replica's part is behind `txn.Local`.
That changed one order: a device with no copy now chooses a voter before it asks for a read index, and not after. If its copy begins meanwhile, the first statement moves there, as it already could.

## Rules, and what they cost

- **One device is one membership of one strand.** That removes slots, names, inboxes, tickets and readmission. An app in two strands runs two devices, and one that was removed comes back as a new device.
- **A `Device` has always joined.** `Open` finishes a join that was cut short before it returns, so no write can be queued under a membership that never comes about.
- **Its records may always have gone back.** A browser gives no sign of a restored profile. So it never votes, and it asks the leader about any earlier write that it lacks.
- **It can't parse SQL.** A mistyped write is queued, and rejected later.
- **It has no chains,** which need a replica. That is costly where transactions read what others keep changing: see below.

Writing the second rule's test found a bug of both devices. If the redemption committed and the device then failed to save that, the caller got a final error for a link that was used up. It is now `unknown_outcome`.

## Figures

Each is one run, on a shared 32-core machine with a load average of 35 to 75.

Devices in one process joined through one relay, paid once and rested for 45 s. The relay and three voters were other processes.

| For each idle device | Light, of 900 | Full with no copy, of 100 |
|---|---|---|
| Live heap, KiB | 49 | 580 |
| Stacks, KiB | 10 | 40 |
| Resident, KiB | 89 | 529 |
| Goroutines | 2 | 8 |
| Open files and sockets | 1 | 12 |
| Processor time to join and pay, ms | 4 | 23 |
| Processor time at rest, µs a second | 25 | 31 |

By multiplication, a million would take 85 GiB and 25 cores at rest, and a socket each. So one machine can hold some hundred thousand at best, and no more than 900 have been tried.
The heap has no large part: sessions are 12%, their ciphers 8%, peers 6% and the outline 6%. The time at rest has not been profiled.

`strandlab hammer`, on broadband with a floor of 100 ms, gave these figures in runs of 3 to 5 s. The light ones had no violation.

| `--via` and `--shape` | Members | Offered a second | Answered | p50, ms | p99, ms | Conflicts for each commit |
|---|---|---|---|---|---|---|
| `light oneshot` | 200 | 200 | 100% | 106 | 168 | 0 |
| `light guarded` | 8 | 30 | 100% | 225 | 235 | 0 |
| `light both` | 8 | 30 | 94% | 1,413 | 5,001 | 7.5 |
| `go both` | 8 | 30 | 100% | 277 | 1,311 | 1.1 |

## Checks

`go test ./internal/device/light -run NoPayment -kills 250` kills four phones 1,000 times in all, losing whatever they had not synced, while one voter after another stops with no handover.
None of 179,836 queued payments was lost, doubled or reordered, and the outcome of each of 59,041 direct ones, 3,659 of them in doubt, matched the table.
Those voters are nodes in the test's process, which close their disks properly. The phones' store is `kv.Memory`: no durable one exists yet but `store`.

Four faults were planted: a sync that does nothing, no search for voters, no heed of new relays, and no recheck of the outbox after a recovery. The first three failed their tests at once.
The fourth passed, because a queued write that the strand has lost makes the outbox recheck everything anyway. That test now has a second phone with only a direct write, and fails.

## Review

A model that wrote none of this read it against the third release, and found no fault.

- **A fresh read with no copy is still fresh.** The choice of a voter now comes first, but the read index is still asked for after the call begins. Only the leader is given it, and any other voter gets its own. If a copy is begun meanwhile, the first statement moves to it. If one is dropped, the call ends as `snapshot_expired` and begins again.
- **That index had no test.** With it replaced by 1, the tests of remote and fresh reads in `node` and `light` passed, as did 15 s of [recorded faults](promise-check.md#after-the-restart-rule-and-the-light-device). It takes a leader that is behind just after it confirmed the index, as one is that is killed and restarted then. `TestATransactionWithNoCopyIsFreshThoughItsVoterLags` does that, and with the index replaced it fails 30 runs of 30, on either kind of device.
- **`move`** has a full device's order: hold the outbox, save the membership, forget indexes, switch voters. A crash between the first two only has verdicts asked for again. On both kinds of device, a verdict that arrived before the move could note its index after they are forgotten. By reading, that can delay reads but not make one wrong.
- **`Receive` doesn't wait.** Whatever writes to disk, such as new voters, relays, a removal or a recovery, runs on a goroutine of its own. It calls nothing that takes the outbox's lock for writing.
