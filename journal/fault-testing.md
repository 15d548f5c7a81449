# Testing the promises under faults

## Checking a million requests

A search for a linearization, as Porcupine does it, is exponential in the number of requests that overlap, and every write with an
unknown outcome overlaps all that follow. Transfers between accounts can't be split by key either. So each write appends a row to a
ledger, which makes the final ledger a *witness* of the order. The checker replays it and only has to verify each reply against it.
Each row folds all earlier ids into a chain, so one read vouches for the whole prefix that it saw. A false witness can't pass: any
order that explains every reply is a valid one. A million requests take 4 s.

Rejections leave no row. Each takes the earliest state, in its window of real time, that justifies it, which leaves most room for what follows.
To test that greedy step, 3,000 small histories with shifted times are judged by both this checker and Porcupine, which must agree.
Porcupine itself checks invitations, where there is no witness and each history is a handful of requests.

The ledger has no unique key on purpose. With one, a payment that committed twice would be hidden as a rejection.

## Power cuts on one machine

A kill keeps the page cache, so it says little of `fsync`. Each node therefore has an ext4 image on a loop device. `EXT4_IOC_SHUTDOWN` without a log flush drops
what wasn't synced, `FIFREEZE` hangs the disk, `fallocate` fills it, and swapping the image is a rollback that keeps every inode. The product needs no hook for any of it.
Its one hook is the clock offset.

## Planted bugs

Each was built into a copy of the product, and run for 30 s with seed 7 and the faults named. Counts are violations of the check that it aimed at; most broke others too.

| Planted bug | Faults | Caught by |
|---|---|---|
| The log is never synced | `blackout`, `power-cut` | `durable` 5 |
| Verdicts are sent on proposal, before a quorum | `isolate`, `one-way`, `kill` | `durable` 10 |
| A write in doubt is reported as refused | `no-majority`, `partition`, `one-way` | `refusal_final` 13 |
| A resent transaction runs again | `kill`, `pause`, `one-way` | `at_most_once` 20 |
| Idempotency keys are ignored | `kill` | `at_most_once` 867 |
| Replay doesn't compare digests | `kill` | `serializable` 2,352, `no_overspend` 2,449 |
| The outbox says "committed" before sending | `kill`, `isolate` | `real_time` 1,639 |
| The leader gives a read index without a quorum | `wake-offline` | `fresh_read` 32 |
| A fresh read doesn't wait for its index | `kill` | `fresh_read` 386 |
| A snapshot reads the moving head's pages | `kill` | `snapshot` 300 |
| A read is stamped with the replica's newest position | `kill` | `stamp` 2,663 |
| A position is shown before it is synced | `boot-offline`, 90 s | `monotonic` 35 |
| A stale read neither waits for own commits nor says so | `kill` | `own_writes` 528 |
| Queueing returns before its sync | `power-cut`, `kill`, `no-majority` | `settled` 36 |
| After a restart, new queued writes go first | `kill`, `no-majority`, `isolate` | `outbox_order` 2 |
| Removal is ignored everywhere | `guest` | `removed_writes` 40, `removed_reads` 69 |
| The feed goes on to a removed device, whose reads are still refused | `guest` | `removed_reads` 1, by random bytes found on its disk |
| Redeeming leaves the invitation open | `guest` | `single_use` 3 |
| Invitations never expire | `expired-invitation` | `single_use` 2 |
| A device looks for a quorum for 6 s | `no-majority` | `no_quorum` 59 |
| Stale reads ask for a quorum | `no-majority` | `stale_works` 71 |
| A leader panics on stepping down | `isolate` | `answered` 2 |
| A restored voter never takes a new seat | `restored-disk`, `emptied-disk` | `converges` 1 |
| The disk's identity and its witnesses are ignored | The scripted scenarios | `durable`, in 4 of 6. A deleted log or emptied folder has no seat to keep |

Four got through at first, and three of those were the rig's fault:

- **The read index without a quorum** survived pauses and partitions. Users are closed-loop, so those of a cut-off leader were all stuck on writes during the
  moment in which it still believed that it led. `wake-offline` now wakes a paused voter with reads waiting and no network.
- **The unsynced position** survived power cuts, because the node had caught up before its first read. `boot-offline` starts it with no network. Even so it escaped
  four cuts and was caught in sixteen: queued writes sync the same log many times a second.
- **No expiry** survived because a coin chose revocation three times running. They are now two faults, and faults are dealt from a shuffled deck.
- **Removal ignored** let no write through, since the sequencer has a second check, meant for devices that rejoined. Both had to go.

## What the first checks left out

A second reading set every promise in the manual beside the checks. All of them judged how requests *ended*, over HTTP, in one strand that never slept.

| Promised, and unchecked | Now |
|---|---|
| What a transaction is shown before it conflicts or rolls back | Each first reply is recorded as a *look*, and must be the state at its stamp. Reading the ledger's head would make every transaction conflict, so the checker finds that state from the stamps on either side |
| A provisional state holds only the device's own transactions | A transaction reads the whole state and the ids at the ledger's end, and the checker rebuilds it from the committed prefix |
| Conflicts have a cause; results and rejections name their place | Checked against the replayed states |
| `Update`, deadlines, `Suspend` and `SyncOnce` | Phones inside the rig. A context's error counts as a final refusal |
| Strands that rest, close and wake; live queries that stay open | Four quiet strands. Under steady load the next change hides a missed one |
| Progress while a minority stays away | `outlast`. Every other fault heals by itself, which hides a node that only waits |
| Migrations, slow transactions, leaving and demotion under faults | Each heavy transaction carries a payment, so the ledger shows whether it ran once |
| `disk_full` has a cause | It was accepted at any time. Judged again, seed 9107's record has 372 unexplained ones |

These were planted with seed 7 at 600 requests a second, for 12 to 50 s:

| Planted bug | Faults | Caught by |
|---|---|---|
| A provisional state isn't labelled | `stampede` | `snapshot` 3,112 |
| Its rollback isn't validated | `stampede` | `provisional` 883 |
| One replayed statement in 53 conflicts for nothing | `flap` | `real_conflict` 73 |
| A keyed repeat gets another payment's results | `flap` | `serializable` 143 |
| A rejection names a position five too early | `flap` | `stamp` 96 |
| A live query sleeps through every other change | `lull` | `live_query` 4 |
| `SyncOnce` returns once it has reached the leader | `background-sync` | `settled` 13, `fresh_read` 4 |
| A deadline that passes in flight is reported as a refusal | `flap` | `refusal_final` 10 |
| `Update` doesn't validate a decline | `flap` | `serializable` 21 |
| `Suspend` does nothing | `suspend` | `no_quorum` 620 |
| A follower never changes its source | `outlast` | `converges` 3. A first form, which still moved to the leader after a conflict, got through |
| A demotion changes nothing | `guest`, seed 11010 for 2 minutes | `removed_writes` 42. With seed 7, 70 s showed nothing |

The audit also runs `PRAGMA integrity_check` on every replica. No planted bug has shown that one failing.

## A third reading

The record still knew one way to state a payment's condition, members who could all write, and no `recover`, host, `export` or `database/sql`.

| Promised, and unchecked | Now |
|---|---|
| `require`, triggers, and a `CHECK` on who writes | A payment's id picks its form. The view's trigger refuses half of the overdrafts itself, and leaves half to the `CHECK`. The ledger's rows are signed |
| Row counts and errors are answers, and are validated | One transaction goes by a conditional debit's count, and one by whether the trigger failed. A quarter send each write in its own request, and a guarded one asks again after a conflict |
| A member with only `insert:` on a view can do no more | `teller`. Its writes around the view, and its `OR IGNORE`, are recorded as *trespasses* |
| Hosts keep the same promises, and write nothing | `host` leaves one among the lasting voters, where it leads and meets every other fault |
| An export is one snapshot, in an ordinary file | Plain SQLite reads it, and it is judged as a read |
| `database/sql` | Phones use it with deadlines that race. It gives commits no position, so those are left out of `stamp`; its reads ask `strand_position()` |
| `recover` loses nothing within reach | The voters die one after another with a commit between, so a survivor holds everything and the checker excuses no loss |

Planted with seed 7, at 600 requests a second, for 15 to 40 s. The last two are the product as it was before its fix.

| Planted bug | Faults | Caught by |
|---|---|---|
| Row counts aren't validated | `flap` | `serializable` 1,618, `no_overspend` 383 |
| The driver's `Commit` reports an unknown outcome as its context's error | `flap` | `refusal_final` 5 |
| `strand_position()` is one too low | `flap` | `stamp` 86 |
| `OR IGNORE` needs no `write` | `teller` | `capability` 96 |
| A host may write | `host` | `capability` 225 |
| An export keeps the private tables | `export` | `snapshot` 2 |
| An export is stamped when it ends | `export` | `stamp` 14 |
| A crash forgets own commits without saying so | `boot-offline`, `power-cut`, `kill` | `own_writes` 11 |
| Only a provisional rollback is validated | `recover` | `fresh_read` 7 |
| A recovery takes only what survivors have applied | `recover` | `snapshot` 4 |

The last got through four recoveries at first. A killed leader's notice of its commits is already on the wire, so the follower had applied everything. The leader now falls silent first.

**The change to the full disk** (a3ac3d9) was reviewed late. Its diagnosis holds, and so does its claim that no backup can meet a filler. But it synced the whole file system, which also saved
anything that the node had failed to sync, and so hid that from a power cut just afterwards. It now syncs only the folder.

## Real bugs

| Bug | Found by |
|---|---|
| A node crashed on restart, when its steward ran before its replica was open | The first `kill` |
| A remote read took 9 s to say `no_quorum` | Reading, then `no-majority` |
| With a clone running, a payment could wait five minutes: its verdicts went to the other copy, while probes were answered | `clone` |
| A feed that took longer to arrive than its follower waited was asked for again from the next voter, for ever. One device's payments took 6 s against its peers' 180 ms, long after the fault. In the test made from it, 3 MB on a 2 Mbit/s link never arrived, and 21 MB were sent | `full-disk` on the mobile profile. Loopback and broadband never showed it |
| A probe's answer that had sat in that queue counted as fresh, so a write 3 s into an outage got `unknown_outcome` | `no-majority`, in the same run |
| A voter with flipped bits in large log entries didn't start for minutes, since Pebble tries every bit of a bad block. Damage found while running needed a restart | A scenario written for the second, which hit the first |
| An emptied voter never rejoined a strand whose voters had changed about 195 times: the chain of voters had outgrown the 64 KiB that a stranger may send | All three of the first long runs, after 18 to 29 minutes |
| **An expired invitation admitted a device.** With two voters in touch the earlier clock counted, and one was three days slow | `expired-invitation` during `clock-jump` and a change of seat, once in 1.45 million requests |
| A contended transaction took 6 s to get `no_quorum`: it waited out another's search before its own | `no-majority` just after `stampede` |
| A flipped bit in the folder's version made a node refuse to start, as if a later version had written it | `damaged-disk` |
| **Positions went back.** A contended transaction was given the snapshot on which its chain had begun, older than what the device had shown since, and without the label for missing own commits | The first run with looks: 218 and 283 times in two minutes |
| A live query that was woken during a slow sync showed the old state, and then waited for another change | `live_query`, once, in a run that was aimed at a planted bug. A hung disk repeats it every time |
| A request waited over 30 s for a replica that kept advancing behind a slow link | `bloat` on the mobile profile |
| **A copy could starve.** Catch-up yields when round trips rise, and took crowded cores for a queue: 8 kB in 23 s, while requests were answered. A first fix, for jitter, was not enough. It now has a floor | Four runs, three of them on the mobile profile. A scripted test had failed for the same reason and been given more patience, which was undone |
| **`recover` lost acknowledged commits that were within reach,** in three ways: a surviving voter had stored one but not applied it; a deposed leader's longer log beat a later term; and a voter that had joined while the admin slept was never asked | Reading, while working out what the `recover` fault could demand. Each was then shown by a test on a virtual clock |
| A voter that was emptied after a recovery never rejoined | `recover` and then `emptied-disk`, in two runs of a few minutes |
| A contended phone took 10 s to get `no_quorum`, waiting for its chain's round and then searching | `no-majority` |
| A voter whose term was above the leader's was shut out for good, if one answer of its was lost. A new filter took Raft's repeats of that answer for duplicates | Seed 151 of the simulation. An earlier commit with the filter had passed the same seeds, since any change deals them anew |
| **A feed could stop for 15 s at a time.** A late acknowledgement halved the window below what was in flight, and no message was left to ask for the next | `outlast` on the mobile profile. The record showed 4 s of progress and 15 s of none, five times over. Shaping, stream priorities and a dead source were each suspected first |
| The client's JSON calls could use a connection that had died in a restart, after that was mended for Hrana | Reading `net/http`, which never repeats a `POST`; then a test that holds its reader back |
| Any member could show a forged recovery to a device that had no roster yet | Reading |
| A gap in a device's queued writes blocked its outbox for good; joining again erased unread verdicts | Reading |
| Stale reads waited on a full or hung disk; a dead voter's wrong clock stayed in the median; strangers could poll a strand's progress | Reading |

Random faults alone found two wrong answers, the expired invitation and the positions; the rest were hangs and late refusals. The invitation and the long wait of a contended transaction
had both been noticed by reading, and written into the guarantees as boundaries, before a run showed that they broke the rules. The forged recovery needs a device that lies,
which no fault here imitates.

The checker was first wrong when it took an unknown outcome that settled as `conflict` for an unexplained error. It now accepts that only from a transaction that read something.

## The long runs

All shared a 32-core machine with other work, at load averages from 15 to 250. Operations are the requests that a node answered.

| Commit | Seed and flags | Minutes | Operations | Faults | Found |
|---|---|--:|--:|--:|---|
| 901911f | 101, `--rate 2000` | 30 | 1,198,867 | 802 | The emptied voter that never rejoined |
| aa221b6 | 203, `--storage 5 --relayed --profile broadband --rate 2000` | 20 | 437,276 | 512 | The same, which ended it early |
| aa221b6 | 202 | 30 | 1,454,646 | 812 | The same, the expired invitation, and the late `no_quorum` |
| 1acb6b8 | 9001 | 30 | 1,786,002 | 851 | Nothing |
| b4e8a37 | 9003, `--relayed` | 10 | 712,116 | 296 | Nothing |
| e3cad52 | 9107 | 6 | 587,270 | 164 | Three violations, all from a fault in the rig: see below |
| fea9ff0 | 9107 | 6 | 362,336 | 182 | Nothing |

The rest have the further checks, and four cores, often shared with a second run. *Crowded* is two runs and three copies of `TestOpenSnapshotsCostBoundedDisk` on those four.

| Commit | Seed and flags | Minutes | Operations | Faults | Found |
|---|---|--:|--:|--:|---|
| a3ac3d9 | 11001 | 2 | 120,737 | 57 | Positions going back; and four chores that the rig gave to a voter without `schema` |
| a3ac3d9 | 11002, `--rate 1500 --profile broadband --relayed` | 5 | 126,117 | 154 | Positions going back |
| 350f552 | 11003, `--rate 15 --profile broadband` | 5 | 6,485 | 155 | Nothing |
| 178c6f0 | 11004, `--rate 800 --profile mobile --relayed` | 8 | 100,228 | 175 | 18 requests that waited over 30 s |
| 95935c4 | 11004, the same | 8, cut short | 95,055 | 107 | A guest with no copy after 90 s |
| 95935c4 | 11006, `--rate 60 --storage 5` | 8 | 31,898 | 266 | Nothing |
| e212170 | 11007, `--rate 1500 --relayed` | 8 | 269,769 | 247 | Nothing |
| 8e245fa | 11004, without six faults, to watch the copies | 6 | 65,372 | 196 | Nothing |
| 4bc7c03 | 11004, crowded | 8, cut short | 28,526 | 76 | Two starved copies |
| 4bc7c03 | 11009, `--rate 300 --profile broadband --relays 3`, crowded | 8 | 81,374 | 186 | Nothing |
| 619a215 | 11012, `--rate 2000` | 8 | 360,630 | 265 | Nothing |
| acfc9dd | 11004, crowded | 8, cut short | 37,367 | 37 | A starved copy, on a voter |
| acfc9dd | 11013, as 11009, crowded | 8, cut short | 34,338 | 52 | A starved copy |
| 06c2de3 | 12001 | 6 of 30 | | | Stopped for the next fix, and not judged |
| 06c2de3 with the floor | 11004, crowded | 8 | 83,489 | 143 | One dropped connection: see below |
| 06c2de3 with the floor | 11013, crowded | 8 | 65,690 | 209 | Nothing |
| 16590f6 | 11004, crowded | 8 | 86,386 | 163 | Nothing |
| 16590f6 | 11013, crowded | 8 | 70,998 | 225 | Nothing |
| 16590f6 | 12002 | 30 | 1,638,646 | 974 | Nothing |
| ab8abf7 | 12003, `--rate 2000 --relayed` | 16 | 778,165 | 533 | Nothing |
| 88c493c | 13001 | 9 | 574,724 | 310 | Nothing |

Between those last two commits only the HTTP client's pool changed. Faults are counted with those that only change the load.
At 16590f6, ten failovers on broadband (`--seed 12002 --duration 0`) took 943 ms at the median and 1,672 ms at worst.

The dropped connection was a stale read that reached a voter as it was paused for 12 s, and got no reply when it woke. The API allowed 10 s for a request's headers,
which probably ran out meanwhile. It was seen once. The clean run of that seed at 16590f6 is of the same code, and so clears nothing.
A scripted test later had a read reset 10.04 s after its node started, with no fault near, which fits a spare connection meeting the same limit. A new connection now gets the five minutes that an idle one does.
Both were reproduced afterwards. Of ten requests sent on new connections to a node paused for 12 s, six were reset under the old limit and none under the new.
`TestASpareConnectionLastsAsLongAsAnIdleOne` fails under the old one.

In seed 9107 a device's disk stayed full to the end, so after a restore it never caught up. The first diagnosis blamed a backup taken during `full-disk`, and left the rig's filler
out of backups. That can't happen: both faults claim the node. The record shows the disk full for a minute before the backup. The rig had deleted its filler without a sync,
and a blackout that began a millisecond later brought the file back. The deletion is now synced, the other change is undone, and `TestFreedSpaceOutlastsAPowerCut` holds the rig to it.

Of seed 9001's faults, 46 were lulls and stampedes, which only change the load. Each bug from the first table's runs has a scripted test that failed before its fix,
except the late `no_quorum`, which only the random runs cover. Four minutes with the product built with the race detector, on earlier code, found no race.

### After the third reading

These have the wider workload. The short ones shared four cores with other tests.

| Commit | Seed and flags | Minutes | Operations | Faults | Found |
|---|---|--:|--:|--:|---|
| 50f263f | 21006, `--rate 800 --profile mobile --relayed` | 6, cut short | 82,970 | 45 | The voter emptied after a recovery |
| 77fa8c4 | 21007, `--rate 1500 --relayed --skip recover` | 5 | 171,108 | 143 | Nothing |
| 7187cc9 | 21008, `--rate 500`, with `recover`, the disks' faults and seven others | 8 | 175,899 | 186 | Nothing |
| 34ab220 | 21009, `--rate 1200 --profile broadband` | 5 | 102,921 | 148 | Nothing |
| 54233f2 | 21010, `--rate 800 --profile mobile --relayed` | 9, cut short | 96,475 | 178 | The feed that stopped, and a time-out: see below |
| 4f04356 | 21010, the same, beside the simulation | 9 | 119,775 | 196 | Nothing |
| d5f59c3 | 22001 | 4 of 30 | | | Stopped for the feed's fix, and not judged |
| 4f04356 | 22002, on eight cores | 30 | 2,140,254 | 943 | One report, which was the checker's mistake: see below |
| e61fd30 | 22003, on seven cores | 30 | 2,015,907 | 914 | Nothing |

The clean repeat of seed 21010 proves little, since two short runs aimed at that stall had not met it before the fix either. The evidence for the cause is the record's rhythm, and a test of the window that failed.

**The time-out** was one transaction on a phone, across a recovery. Its first request was answered after 24.8 s: it was held while the phone checked the recovery, and then while it copied.
The rig allows 30 s for a whole transaction, and so cut the `COMMIT` off 5.2 s later. No request had waited 30 s, though the message of e61fd30 says that one did.
The rig's limit was left as it is, stricter than the promise, and that commit bounds the two waits together at 20 s.

**The checker's mistake** was a `removed_reads`. A removed voter showed a transaction the state just before its removal, with two of its own pending transfers on top. Both were then refused.
The checker took that state's row number for a place in the ledger, where others had since written. It now judges the commits beneath a provisional state (bf474e5). The story added with that
fails the old rule both ways, as a false alarm and as a missed leak. A second reader accepted the change, and the saved record then showed nothing. Seed 22003 was judged by the old rule.

One change to the product followed e61fd30, to a tie between bulk transfers, and no long run has it.
Seeds 500,001 to 504,000 of the simulation passed at 4f04356.

## Side strands

A restore, a false recovery and a full quota each break the one ledger that is the checker's witness, or need other nodes than the busy strand has. So each gets a small strand of its own,
on new processes in the same network. It is a second `cluster` over the same site, so the ordinary kills, pauses, power cuts and cuts work on it unchanged, and it shares the relays and their faults.

| How to judge a restore among payments | Why not, or why |
|---|---|
| Stop the load around it | It would never race a commit, which is where it can go wrong |
| Keep a second ledger that the restore leaves alone | It leaves nothing alone |
| Read the ledger just before it | "Just before" is a position that no client can choose |
| **Race it only with requests whose replies have positions, and drop those that are below its own** | A payment that survived wrongly is then a row that nobody asked for, and one that was lost wrongly is a lost commit. Keyed payments are repeated until answered, so each has a position |

These faults take 20 to 60 s. At first they shared the lock that lets one fault be alone, as `recover-again` did. A waiting writer blocks new readers, so every lane then stood still behind them:
one run of 18 minutes had 323 faults. They now take no lock.

Every other check accepts `no_quorum` or `catching_up` at any time, since some fault may explain it. `calm` stops all faults, waits until every node works, and then accepts neither. It found a wrong error in its first run.

## Earlier changes to tests, read again

| Change | Verdict |
|---|---|
| `TestOnlySmallMessagesShareASlot` counted slots against the product's own constant | Too loose: one slot, or eight side by side, would have passed. It again demands gaps, and at most two messages a slot |
| The metered copy grew from 8 to 24 and then 16 MB | The allowance is 8 MiB, so 8 MB was wrong. But 16 would pass twice the allowance. It is now 9 MB |
| `touched-files` and `drop-copy` excused any failure of a stale read | They now excuse only `catching_up`, or `invalid` with no copy, and nothing after a stop in good order |
| A restart excused a read's `conflict`, and a conflict with no cause | Neither is excused |
| `TestBulkYieldsOnUnknownLinks` divides by 0.92, for headers | Sound, since the best case comes to 0.99. But it did move the bound: two cases carry 77 to 78% of the link as payload |
| `TestQueuedAnswerIsNotTakenForADeadPath` allows a stall | As strict: a stall is now only a probe, and the test forbids a new route, dial or handshake |
| `TestOnALossyLinkEverythingArrivesOnce` waits 5 s more | Stricter than before: all 600 messages must arrive, where half did |
| The tests of a relay that forwards nothing accept any reason | They keep their deadlines. No code tells that case from silence any more |
| `TestNewRelayTakesItsShare` no longer demands a slow move | That spreading went with the old transport. A relay now paces newcomers itself, which `TestStampedeOfHellosAllGetsInAndSparesThoseInside` holds it to |

## Refusals that any fault explained

Outside `calm`, the checker took every `no_quorum` and `catching_up`, because some fault is nearly always under way. Tying each refusal to a fault would have changed little, for the same reason.
The record holds better evidence: what the same node did for its other users. If it reached a majority in every second from 2 s before a request until its end, `no_quorum` was false. The same goes for `catching_up` among fresh reads.
On seven old records, with 7,000 such refusals, the first form flagged only nodes that were restored or had dropped their copies within one second, so those are left to the other checks.

CI skipped the ten longest faults. They now run side by side, each on a small cluster of its own, in under two minutes.

Three things in the rig were replaced. [A second reading](changed-tests.md) changed the first again, and undid the last:

- `queueLarge` read a table that only the queued write made, which a restored disk may rightly lose. The table is now made, if need be, before it is read.
- `evict` expected a host that is cut off to evict at once. An eviction now refuses while the host's own write has no verdict. The rig mends the link only if it gets that refusal and finds such a write in the outbox.
- An optimistic transaction that begins on a fresh read, as when its copy is just arriving, is labelled fresh. That was excused, but it was [the product's fault](bugs/optimistic-labelled-fresh.md).
