# A simulation that replays exactly

Faults on real processes try a few hundred situations an hour, and a failure seen once may never come back. The protocol needed thousands of
situations a minute, each of which can be run again. But the node is ordinary concurrent Go, with goroutines, mutexes, Pebble and SQLite.

## Making Go repeat itself

| Option | Result |
|---|---|
| Rewrite the node as a state machine that one loop drives | Not built. It would leave out the goroutines, the locks and the store, where several of the bugs below were |
| `testing/synctest` alone | Virtual time, but `select`, maps and the scheduler still choose at random. And time stops while a goroutine waits for a mutex, so a disk can't be slow |
| `synctest`, and a runtime changed through `go build -overlay` | Chosen. About twenty one-line edits in `internal/lab/sim/exact/overlay.go`; the product is unchanged |

Each seed is a process with one processor and no collector. The seed decides `select`, map order, the order of equal timers and who runs next.
It also interrupts goroutines at mutexes, from one time in 4 to one in 1,024, so that races are tried and not merely frozen.
A hash covers every message's bytes, and the time of every message, request and log line. Seeds were played twice, on a machine with a load average over 100:

| Step | Same hash |
|---|---|
| Seeded `select`, maps, timers and scheduler; no preemption | 246 of 400 |
| Starting a thread no longer draws a random number, which had changed a `maphash` seed made at start-up | 129 of 150 |
| A context cancels its children in order of birth. It keeps them in a map keyed by address | 150 of 150, and later 100 of 100 others |

That is a measurement and no proof: another map keyed by address could bring chance back, so CI plays 20 seeds twice. Any change to the code
gives every seed a new story, so a bug is pinned by a test of its own and never by its seed. A release of Go that moves the edited lines fails the build with a message.

## Bugs

None lost a commit or gave a wrong read. Seven stopped a strand or a device, some for good. "Review" means reading the code against the source of etcd's Raft.

| Bug | Found by | Test |
|---|---|---|
| Going from two voters to one, the survivor lost power after sending the commit and before syncing it. It came back needing the vote of a device that had left. **The strand stopped for good** | Simulation, 1 seed in 6,000 | `TestLastOfTwoVotersGoesOnAfterForgettingThatTheOtherLeft` |
| A leader with a hung disk tried once to hand over. One lost message, and the strand waited for the disk | Review; then 5 seeds in 400 | `TestLeaderWithAHungDiskKeepsTryingToHandOver` |
| One voter alone in a later term, deaf or with a stuck disk, made every device say `no_quorum` beside a healthy leader | Simulation, 4 in 3,000 | `TestLeaderIsBelievedWhileAMajorityHasNotGonePastItsTerm` |
| A removed voter never applies its removal, so it told its subscribers for ever that nothing was new | Simulation, 2 in 150 | `TestFollowerLeavesASourceThatNoLongerVotes` |
| So did one that slept through its removal. Now an idle source asks the other voters, which costs a few messages at each follower's check | Review | `TestFollowerLeavesAVoterThatSleptThroughItsRemoval` |
| A device that was far behind took its copy from a voter that lagged as much, and started again without end | Simulation, 1 in 6,000 | `TestCatchUpPassesOverAVoterThatLagsAsMuch` |
| A device that was joining, or joining again, marked itself as removed or was turned away, in four ways | Review | `TestWritesMadeWhileAJoinIsInDoubtWaitForIt` and the three after it |
| A strand that was being added as its node closed ran on | Simulation, 1 in 6,000 | `TestCloseStopsAStrandThatIsStillBeingSaved` |
| A full disk blocked the handler of voters' messages, under a lock that probes need | Review | `TestFullDiskDoesNotHoldUpMessages` |
| A full disk failed a shutdown that had lost nothing | Simulation, 1 in 6,000 | `TestNodeClosesCleanlyOnAFullDisk` |
| A shutdown just after a full disk had cleared dropped unknown outcomes that it had promised to settle | Simulation, 1 in 20,000 | `TestShutdownGivesAWaitingWriteAnotherTry` |
| A change of seats that a later leader had overwritten held up the next one | Review | `TestChangeOfSeatsThatWasOverwrittenHoldsNothingUp` |
| A very late verdict counted as hearing from the leader, so `no_quorum` became `unknown_outcome` | Simulation, 1 in 3,000 | `TestVerdictThatNobodyAwaitsIsNoSignOfLife` |

Two fixes for the first were rejected. Holding the commit back until it is synced fails when the departing voter is the one that commits the change.
Treating the survivor's whole log as committed is unsafe if an earlier, third voter can still win an election. The survivor now applies the entry
once it is shown the signed council that the entry made.

Three more were waits that outlasted the simulation's patience:

| Bug | Found by | Test |
|---|---|---|
| A donor that died in the middle of a copy cost 19 s. It was known and left, until it failed CI | Seed 14 under `go test`, 5 runs in 500; none in 700 since | `TestADonorThatFallsSilentCostsUnderTwoSeconds` |
| A follower took lost messages for a slow link, and then stayed 12 s with a voter that had no more | Simulation, 1 in 1,200 | `TestASourceThatHasNoMoreGetsNoAllowance` |
| One stray repeat did the same | Simulation, 1 in 3,000 | `TestStraysAndLossesGetNoAllowance` |

2,500 exact seeds had passed with the first in place. Repeating the seed that failed, whose shape suits the bug, found it in seconds.

## Wrong guesses

- **That demanding convergence at the end tests liveness.** 3,000 seeds passed with the hung-disk bug in place, since every fault healed by itself.
  Leaving one voter broken until the others have committed found it at once, and two more.
- **That the simulation's demands were right.** Four were changed after it first ran. An idle hour may hold a source's passive probes, as above.
  An outage is judged only once nothing is on its way to the node, and half a second after a full disk, which the store reports for that long.
  The fourth let a device end a copy before it had to give a fresh read, and the long runs had that allowance and a burstier workload. An independent review called it
  a looser test, so both are undone.
- **That a crashed copy of a disk with everything kept equals the disk.** It also brings back deleted files, so "restored" disks kept their seal.

## The long runs

| Commit | Seeds | Failed |
|---|---|---|
| d4f106e | 1 to 20,000, in 20 minutes on 6 cores: 9.9 million requests, 2.3 million commits and 273,000 faults | 2: the shutdown after a full disk, and the outage judged too soon after one |
| 3a188a8, with both mended | 20,001 to about 29,000 | 0 |

## Planted bugs

`strandlab sim --seeds 100 --plant NAME` edits the product through the same overlay.

| Bug | Seeds that fail, of 100 | Mostly as |
|---|---|---|
| `forgotten-verdicts` | 72 | `at_most_once`, `settled` |
| `verdict-before-commit` | 68 | `fresh_read`, `durable` |
| `feed-to-removed` | 31 | `removed_reads` |
| `unsynced-outbox` | 22 | `settled` |
| `doubt-as-refusal` | 14 | `refusal_final` |
| `shown-before-synced` | 4 | `monotonic` |
| `rollback-unwitnessed` | 23 | `converges`, `durable` |
| `unsynced-log` | 6 | `durable`, `snapshot` |
| `read-without-quorum` | 3 | `no_quorum`, `fresh_read` |
| `never-rests` | 3 of 4 | `converges` |
| Announcing verdicts without checking the term | **0** | |

The last seems to need a goroutine that stands still for a whole election between two lines. Here code takes no time: only disks and the network do.
That is the simulation's blind spot, along with time limits on SQL, and the pauses of `strandlab faults` never hit it either. `TestABatchIsAnnouncedOnlyIfItsOwnTermFilledItsPlace` sets that moment up by hand, and always catches it.

## A link made by a slow clock

Seeds 2836 and 3976 of one commit failed because an only voter made a link while its clock was 64 hours slow, restarted, and then refused the link by the joiner's clock. The check was wrong. With no relay, the voter holds just what it would
if its clock had been right and the link had run out while it was off, and [then it must refuse](bugs/link-outlives-expiry-after-jump.md). The simulation now accepts `invite_expired` for such a link alone, and then demands that another admits someone.
