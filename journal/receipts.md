# An only voter's commit waits for a relay

**Decision:** an only voter acknowledges a write once a relay has taken a mark from after that write's sync. With no relay in reach it refuses.
At first it went on without, which the sections before [the last](#it-no-longer-goes-on-without) describe.
`internal/trust/witness/receipts.go` has the argument.

## The problem

A new strand has one storage device. Its marks lagged its commits by a second or more, so a disk that went back by less than that passed for a sound one.
On real processes: a snapshot, one acknowledged insert, a kill, the old bytes written back, and a reboot. A fresh read then counted 3,207 rows of 3,208, with the relay running throughout.

## The options

| Option | Verdict |
|---|---|
| Demand `vouch` after every reboot | Each power cut stops the strand, and an operator who must always say yes says it of an old disk too |
| File "work is under way" before the first commit, and "idle" after the last | Commits cost nothing, but every power cut under load needs `vouch` |
| Refuse commits while no relay answers | A laptop couldn't write offline, and a relay's death would stop the strand |
| **A mark before each acknowledgement, while a relay answers** | Chosen. A power cut needs nobody, since a mark only ever holds a durable count |

One mark serves all the writes of a node that are waiting. The mark is read before it is written, as every mark is, or it could replace a clone's. Skipping that under load would save a round trip, and was left out.

## What it costs

Real processes, with one Python client over HTTP, on a busy machine. One run each.

| Round trip to the relay | One writer's median, before; after | Commits a second of 32 writers, before; after |
|---|---|---|
| None added | 1.6; 3.1 ms | 909; 972, which is the client's limit |
| 20 ms | 1.7; 46 ms | 874; 467 |

Each round also takes a second sync, and two small requests to each relay. When the relay was killed one commit took 1.1 s, and the next 10 ms. Strands with two or more voters pay nothing.

The model that attacked it measured more. At a round trip of 1.5 s, 4 of 9 sparse commits took 3.5 s, and at 3 s each took 2 s. At 0.8 s the first call after a restart got `no_quorum`, in 4 runs of 4.
A pause of 7 s under load left 5 of 6 writers with `unknown_outcome`, against none before, since writes are in flight for longer. [The first call](bugs/only-voters-first-call-is-refused.md) and [the pause](bugs/own-pause-leaves-writes-in-doubt.md) have been mended, and so has [the wait for a distant relay](bugs/distant-relay-witnesses-nothing.md).

Two tests found delays that were not needed. An only voter's vote waited for a mark as well, and its election for the next probe, so a read just after a start with one dead relay ran out of time. And marks went to only one of two running copies of a relay, whose death then held a commit up.

A model that attacked it on the real programs found three ways for a mark to be missing: [a late packet](bugs/late-packet-takes-a-mark-back.md), [a change of relays](bugs/change-of-relay-erases-the-mark.md) and [a relay that had been down](bugs/returned-relay-witnesses-nothing.md).

## A snapshot of memory

A resumed machine carries on the same run, so a mark that its lost future had filed passed for its own. A run now remembers the highest count that it has filed, and a higher one is a rival's.
An only voter reads its mark before each commit, and so needs no sign of the pause. Any other voter reads it after a pause that its clocks show, and otherwise with its next mark, about a round trip after its first vote or entry.

| Also considered | Why not |
|---|---|
| A roll call after a jump of the clock | A laptop's sleep and a stopped process look the same, so a mere pause would stop a strand while one voter is away. And a guest's clock is often put right only later |
| The hypervisor's generation id | Not built: there was no hypervisor to try it on, and it covers no hibernated disk |

The tests give the relays the mark that such a future leaves. A model then resumed a real process with CRIU, and found that [a renewal could erase that mark](bugs/resumed-machine-overwrites-its-later-mark.md).

## What stays

In each case the node receives the same bytes as after a harmless event, so any rule that goes on there goes on here.

| Loses a commit | Looks like |
|---|---|
| The commit, or the start after the rollback, had no relay in reach | A restart offline |
| The relays have lost the mark too. They save it within a second | A restart beside an emptied relay |
| One of several voters is resumed with its clocks, or from less than a mark's lag before the commit, and works with a laggard while the third is away | A voter that never stopped. Only a mark before every voter's acknowledgement would tell, and then no commit would be faster than a relay |

We had also listed an only voter whose memory was saved between its reading of the mark and its filing. That was [a bug](bugs/resumed-between-reading-and-filing.md), and no limit.
A relay could likewise sync before it answers, which would leave only the relay that loses its disk.

### Why it can't wait for ever

Take any rule by which an only voter refuses to commit, or to start, until a relay has taken or shown its mark.

- **No relay answers.** A laptop that is its strand's only voter is to commit with no network. That is a choice of the product, on which this rests. Until a relay's first packet arrives, one that is slow looks just like that.
- **The relays have no room** for a device's first mark; a renewal always fits. They still carry packets, and promise 5 has a member commit within a minute through one that does. A relay can't make room, since [it would evict another device's evidence](bugs/pass-holder-fills-marks.md). Nor is its own disk any evidence: an old one is whole, and was once the latest.

So in both cases there is an acknowledged commit of which nothing outside the disk knows. Put the disk back and reboot, and the node meets the same bytes as if there had been no such commit, where it must go on.

That shows that the wait has an end, but not that 2 s is the right one. A relay that is further away can be told from none, once it has answered a ping, and still witnesses nothing. That is a bug (`TestARelayThatIsThreeSecondsAwayWitnessesAnOnlyVoter`, which is expected to fail).
Waiting for it has not been built. A write can wait for two rounds of three trips each, so at 2.5 s it would outlast the 15 s after which its caller is left in doubt. And a start knows no round trip, so it would need the last run's on disk, or would hold up every start with no network.

## Tests

`TestAnOnlyVoterThatIsRolledBackPastItsLastAnswerIsNoticed` and `TestAMachineThatIsResumedFromItsMemoryFindsItsLaterMark` fail without this. `TestAnOnlyVoterThatLosesPowerAtAnyMomentOfACommitGoesOn` and `TestAnOnlyVoterWaitsOnceForRelaysThatAreGone` guard the other side.

## It no longer goes on without

The first form let a timeout permit. With its relay down for one payment, or over 2 s away, an only voter acknowledged anyway, and a rollback then lost that payment unseen. Both showed on real processes.
"Why it can't wait for ever" above rests on a choice, that a laptop commits offline by default. That choice has been reversed: the laptop's owner says `--trust-disk`, and a strand with no other device or no relay commits alone.

| Question | Chosen | What lost, and why |
|---|---|---|
| How is a refusal made final? | A gate before the sequencer. If no relay has taken a mark in the last second, one is filed first, and the write is refused unlogged if that fails | Only deleting the fallbacks: every write of an outage entered the log, got `unknown_outcome`, and committed hours later. Holding the probe instead: a read's probe proves the leader for 2 s too, so a write after a read slipped by |
| Is the mark read before it is filed? | No. The filing already replaces only a mark that has been judged | Keeping the read cost a round trip for each commit, and at 3 s two rounds outlasted a request |
| Which relays count? | The strand's listed ones, by key | Any relay of the node, as before. One that came with a later strand could be the only witness, and a disk from before that wouldn't know to ask it. And one strand's dead relay would hold up all after a reboot |
| Where is "hear every relay" enforced? | In the roll call, whose outcome is saved with the seat | In `Checked`, as the trial had it. That lasts one run, so a reboot and then a kill would pass on the machine's memory |
| All relays answer, and none has a mark | Wait for `vouch`. The disk's id records that, so a new mark and a restart don't wash it out | Going on, as before, which lost the commit |
| A strand of one device | It waits for no relay | Waiting while one answers. That is the old fallback under another name. The price is that such a strand's rollback is noticed only beyond the mark's lag of a second, where it was noticed at once |
| All relays are dead for good | `--trust-disk` for one start, and change them | Letting a new relay witness the change: a disk from before it would ask only the old ones, so it needs a person's word either way |
| A relay's disk hangs | After 2 s it refuses marks | Silence. A device files nothing else at a relay while its mark waits, so its other records would have lapsed |
| A relay of the fifth release | It counts, though it saves a second late | Nothing tells it from a new one, and refusing it would stop commits during an upgrade |

One gap is known, by reading. A clone whose first mark reaches only some relays can commit beside an original that reaches only the others.

Fresh reads of a running only voter still ask no relay. They can be stale only beside a running clone, and asking would add a round trip to each.

One wrong turn: the gate first called the sequencer under its lock. A refusal to the device itself is delivered at once, and its courier's next submission then deadlocked.

### What it costs

Real processes on four busy cores, with a Python client over HTTP and a Python proxy for the delay. One run each; "before" is the fifth release.

| Round trip to the relay | One writer's median, before; after | A write after a pause | Commits a second of 32 writers |
|---|---|---|---|
| None added | 3.9; 3.2 ms | 5.3; 7.6 ms | 1,513; 1,554, which is the client's limit |
| 20 ms | 46; 25 ms | 46; 49 ms | 387; 622 |

So the relay's sync costs about a millisecond here, twice after a pause, and dropping the read gains a round trip. A relay whose syncs take 10 ms would add those.
When the round trip jumped to 3 s, five writes took 13, 6, 3, 6 and 3 s, and all committed. After a reboot at that distance the first took 20 s.

The simulator and the lab had never rolled an only voter back. Both now do so past a relay's outage, where no mark can accuse it, and demand every acknowledged commit.

## A disk that goes back into a change of witnesses

The roll call asked the relays of the applied roster, and only if the applied voters were one. A second model took a snapshot at every 20 ms of each change of who witnesses, committed after it, and went back with the true witness down. Three changes lost that commit.

| Change | Snapshots that lost it | Why |
|---|---|---|
| A relay is added | 2 of 6 | The log held the change. The old relays had no later mark, and the new one wasn't asked |
| The second device joins | 2 of 8 | The disk was confirmed as a strand of one device, and then applied the join |
| The last fellow leaves, and is down from then on | 5 of 48 | Both voters answered the roll call, so no relay had to. The fellow had seen no later count |

Now a roll call that leaves this device as the only holder needs the relays of the applied roster, and of every roster that the rest of its log brings. Any of those may have been in force for a write that the disk lacks.

| Also considered | Why not |
|---|---|
| Saving the coming relays before the change is proposed | It adds a stored field and a sync to say what the log already says |
| Applying the log first | That shows entries which no relay has witnessed |
| Doubting the seat again once the change is applied | A read, or a kill, could come in between |

**Cost.** A reboot amid such a change waits for every relay, old and new. The log's end is decoded only if it changes the roster.

**What held.** A rollback from one voter to before the other two left is accused by their stamps, in all 16 orders that were tried. A write that crosses the last fellow's leaving waits for its mark. `recover` works with every relay down, though it then commits nothing until one is back.
