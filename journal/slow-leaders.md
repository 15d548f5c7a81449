# The lead moves by comparison

**Decision:** voters' nodes ping one another while their strands have work. A follower that is clearly faster than its leader takes the lead with a fellow's backing. No figure is slow by itself.
`internal/commit/vitals` compares, and `internal/commit/consensus/challenge.go` moves.

## The problem

A leader left for three listed symptoms: a write of 1.5 s, 35 s spent mostly in SQL, or a relay twice as far for 30 s. It had to notice each itself, for each strand apart.
[21 of 30 drawn faults missed a target](measuring-slowness.md#the-baseline-of-gray). A slow follower hurt too, since it leads a third of the quiet strands.

## The options

| Question | Chosen | Instead of, and why |
|---|---|---|
| Slow beside what? | The other voters, in the same rounds | Its own past. An earlier trial handed over once commits took twice their usual time. That can't tell one slow voter from three |
| Measured how? | Pings through each node's loop, between every pair | The transport's estimates. Two followers exchange nothing, so theirs is old, and when all links turn bad only the leader's seems to |
| Who must agree? | A majority, each by its own pings | Gossip of all trips. One follower's bad path to the leader moves nothing either way |
| What is clear? | 12 of the leader's last 16 or 64 rounds are half again, and 25 ms, over the rival's fourth worst | A mean, which a quota's stops hardly raise |
| How does it move? | The backer takes no entries for a moment, and the challenger stands with a log as long | Raft's handover, which needs the slow node. Or a plain election: in a busy strand the other follower's log has grown by the time that it is asked |
| Which strands? | Those that have work, one in a round for each 25 ms gained | All at once. A host that is merely the busiest would lose everything, and its fellows would be next |
| What stops a circle? | An ousted voter counts as no better than it was, for 10 s, and four times as long each time, up to an hour | A pause after each move, which would also tie the strand to a leader that then turned far worse |
| A slower processor? | Its queue counts if a standard job takes it twice as long | [Letting each voter try](bugs/slow-server-keeps-lead.md), which cost two elections when all were overloaded. The job takes about 5 ms, so it also shows a crowded core, and runs only while some voter has a queue |

Only the chosen ones were built.

## What went wrong

- **Pings don't see loss.** On the virtual clock, with the real transport, every delay and every narrow link was left or harmless. But 1, 2, 3, 4, 6 and 10% of loss kept their leader, with a p99 of 174 to 304 ms against 106, and 20% moved it too late.
  The transport's counts of all packets are now compared over the same rounds. All of 1 to 60% then moved it once, within about 3 s, and the p99 was 106 ms again. With 1 to 4% on every voter, nothing moved.
- **A dead voter looked like a quick one.** An unanswered ping counts for its age, which is right for the leader. For a rival it is flattery: a leader whose syncs took 3.5 s handed over though the third voter was dead, and a payment took 29 s. Only answers now count for a rival.
- **A dead follower made the leader doubt itself,** so 640 entries took 1,450 pings and answers.
- **Doubts that could lead to nothing used up the spare rounds,** and a severe fault was then found late. A part is now kept for severe ones.
- **A move cost a quiet device 200 ms.** A new leader answers recent probes again. The device then dropped the old leader's answer, and took the new one alone for its quickest majority. Its next round waited for a timeout: 361 ms, for 161. That was an old fault, which frequent moves brought out.
- **A shared relay that is capped queues the leader's packets most,** so `strandlab overload` had 3 and 6 elections where it had none. Such slowness follows the lead. Losses had been left out of the ousted voter's record, and probations only doubled. With both mended it still had 7: see [the review](#what-a-review-found).
- **A lossy relay made a voter look lossy,** and moved 8 to 21 quiet strands for nothing.
- **A leader with no relay** was first counted as far slower, after 15 s. That moved leads which three tests demand should stay, and was taken out.

## Measured

`strandlab gray` at [the baseline's scale](measuring-slowness.md#the-baseline-of-gray), on the new seeds 4101 to 4103. The three ran side by side on seven cores, with the data in memory, and with no control.
**26 of 30 faults met every target, against 9 of the baseline's,** and goodput from 3 s was 100% in all. No audit found anything. The builds also had new routes, new windows, and verdicts on any majority, so the gain is not this rule's alone.

| Miss | p99 over the calm one: busy; quiet | Cause |
|---|---|---|
| The leader's disk, creeping to 1.2 s; to 0.6 s | 1.2; **2.2**, both times | Quiet strands' first payments after the move, which came at 7 s |
| 19 busy loops beside the leader, creeping | **2.9; 1.8** | Payments took 100 ms longer for 6 s before the lead moved. The standard job was then too short to show a crowded core |
| A relay at 0.6 Mbit/s, intermittent | 1.0; **2.1** | Ten quiet strands moved, and probably paid as in the first row |

The first three were run again, with the longer job, 8 rounds after a doubt in place of 4, and the 200 ms mended. The busy strand then stayed within 1.1 times in each. The quiet ones had **1.7**, 1.4 and **1.8**.
Their slowest payments take 290 ms, which fits one that reaches the old leader just as it goes. A creeping fault moves them late enough for that to count. The relay's case was not run again.

Four scripted faults, at 400 payments a second for 30 s, one run each. The calm p99 was 110 to 119 ms.

| The leader | Answered at 81810f18 | Now, in the whole fault | The lead had moved by | p99 from 10 s |
|---|---|---|---|---|
| Syncs take 200 to 500 ms | 3% | 100% | 2 s | 117 ms |
| Has 5% of a core, beside busy loops | 69 to 81% | 100% | 4 s | 111 ms |
| Runs 5 ms in each 100 | 79 to 96% | 98.2% | 3 s | 122 ms |
| Loses 20% each way | 100%, with a p99 of 450 ms | 100% | 2 s | 112 ms |

The simulator now slows links, relays and processors too. Of 500 seeds, from 35000 and 36000, one failed. A challenge was backed in 51 of the last 300.
No move caused that failure (36243). An idle leader held payments back for a starving reader, took their wait for a queue, and refused them. Its waiting clock now stops meanwhile, and the same run passes (`TestAHushIsNoOverload`).
Four minutes of `strandlab faults` (seed 3501) broke no promise, with 28 slow spells among kills, power cuts and replaced voters.

## What a review found

A second model read the rules and ran their tests many times.

| Fault | Cause | Fix |
|---|---|---|
| A lossy relay moved the lead in 2 simulated runs of 60 | Seconds after the routes had left it, one stray loss made its burst look both lasting and recent | Losses that have ended count again only after eight more. None in 200 runs |
| `overload --bottlenecks link` had 7 elections | A capped relay queued pings behind the leader's entries, for 50 to 100 ms | Two voters' urgent packets have a queue of their own. None in one run on quiet cores; 0, 0 and 2 on starved ones |
| A leader on 30 kB/s missed its target in 12 runs of 144 | Its entries dried up, and so did the rounds that they pay for, for up to 5 s. After the move, its late verdicts kept phones from asking anyone else | Steady work that stops earns one round. A phone polls while its leader is far slower than the other voters. None in 168 |
| Beside a slow disk, quiet strands had a p99 of 1.5 to 1.8 times | The probe began the move, which takes just as long as the payment takes to come | Only what delays a verdict moves a strand ahead of its payment. 1.04 against 1.54, side by side |
| A slow or metered leader stayed while one voter of three was off | A rival's majority never included the leader | It does if the rest are too few |
| A stall of 2 s cost a quiet host the next 162 strands that were used | So little work paid for too few rounds to displace it | A move earns eight rounds |
| Slow reads of pages moved nothing, where 35 s in SQL once did | Only a slower processor made a queue count | So does a disk whose reads are clearly slower. This was tested in parts, not on a real disk |

Counting an overtaken ping as no slower than its overtaker was tried for the third, and moved the lead when all voters lost 10%.

A third reading found that a panel whose last strand left amid steady work kept the monitor stepping ten times a second for ever (`TestAMonitorRestsThoughItsLastStrandLeftAmidWork`).

### The quiet strand that kept 28%

In that run of `overload --bottlenecks link`, the quiet strand kept only 28% of its goodput at ten times capacity. We suspected the relay's new queue, or the lead staying put. It didn't happen again until the lab's own process ran short of processor time. That process holds the forty flooding devices, and the quiet strand's payer too.

| Runs of 02c9de65, data in memory | The busy strand at ten times | The quiet one | A payer in a process of its own: answered in 1 s; longest wait |
|---|--:|--:|---|
| Four on seven quiet cores, offered 18,000 to 24,000 a second | 90 to 120% | 100% in each | |
| Two on shared cores | 113%, 78% | 100%, 99% | |
| One of ba06e57b on shared cores | 28% | 49% | |
| The lab's process alone held to one core, at 19,000 | 5% | 62% | Not measured. This run had two elections, and the others none |
| The same again | 40% | 97% | 70 of 70; 160 ms |
| The same at 30,000 | 2% | 49% | 77 of 77; 34 ms |

The outside payer inserted rows into the quiet strand through the same device. So when the lab falls behind, it times its own delay. That is the likely cause of the 28%, but we have no trace of that run. The relay's rows of about 30% may have the same cause. The lab should pay into the quiet strand from another process.

On quiet cores only 78 to 88% of refusals came in time at twice the capacity. Three of those runs were given a capacity of 2,400, where 1,833 was measured, and did not recover within their rests of 5 s. The fourth took 0.25 s.

## An overload moved the lead

`strandlab sim --pulses` demands that no overload causes an election, and nobody had run it since the comparisons began. 7 of 24 seeds failed, with 3 to 9 elections each. A leader sends and takes more packets than its followers, so it is the first to look slow, whoever it is.

Now each panel remembers the load that it last carried with no leader in doubt. Slowness at a quarter more than that is excused for 30 s, but for the disk's part. 1 seed of 36 then failed, on the relays' narrow links.
One voter there had seen nothing slow in the first two seconds, and took the surge for a load that was carried well. That was in another seed's trace, so it is only the likely cause.
The price is that a leader whose processor or link fails just as the load rises keeps its strands for those 30 s.

## A later review

| Fault | Now |
|---|---|
| A surge excused a processor that had failed | Not if the standard job takes four times as long as the rival's. A failed link is still excused, since no round tells it from a full one |
| Relays that were always over 250 ms away used up the excuse for good | Only the start and end of such a spell excuse anything |
| A full relay's drops counted as the leader's losses | [They don't](full-relays.md#elections) |
| Twelve equally overloaded hosts moved up to 2,000 leads in 10 s, since probations are kept for each set of voters | A host that has lately been half as far behind takes no strands. This has only a unit test, and has not been shown to help at that size |

`gray --rate 200 --devices 6 --quiet 30 --calm 8s --fault 20s` met **52 of 60** cases just before a35c061d, whose change it had, on seeds 5201 to 5206. Ten ran at once, on three cores each. Every goodput target was met, and no audit found anything.

| Miss | Figure |
|---|---|
| All voters lose 2% in spells, twice | 7 and 9 elections. Mended: none when run again |
| A follower's processor, twice, or its link, creeping | Quiet strands' p99 was 1.53, 2.2 and 1.54 times the calm one |
| The leader's syncs creep to 70 ms | The busy strand's was 2.2 times |
| A relay creeps to 10 ms more; one loses 1.4% in spells | 2.0; 1.6 times |

The last six are not traced. Five are creeping faults, which may become clear only after the 10 s from which the tail is judged.

## At full size

With its default 400 payments a second, 60 quiet strands and 40 s of fault, `gray` met **28 of 30** cases at 13fd6cf4, on seeds 6101 to 6103. Ten ran at once on a quiet machine, on three cores each.
By arithmetic a move delays about 140 ms' worth of payments. That is over 1% of the shorter runs' last 10 s, so some of their misses were probably their scale's.

| Miss | Figure | Cause |
|---|---|---|
| The leader is all but stopped, in spells | Goodput was 97.3% | The first spell was too short to move the lead. The second did, but devices went on refusing: their windows and standing lines outlived the leader that had caused them |
| Six busy loops share the leader's core, in spells | The busy p99 was 2.8 times the calm one | The lead stayed. A ping needs so little of the core that few were late |

**A device now forgets a leader's queue when that is replaced,** and reopens its window to its last steady load. In `TestANewLeaderIsNotHeldToItsPredecessorsQueue`, 67 of 222 payments were good after a move, and now all are.
The first case rose from 97.1% to 98.5%, so it still misses. A verdict on a leader takes 1.2 s, which is too late for the first payments of a stall.
The lab also began this fault about a second late, so its "from 3 s" was stricter than it says. That was left as it is.

For the second, de061362 added the standard job's excess to a leader's wait. The case then gave 0.96, once. But on seeds 6201 to 6203 that build met only 27 of 30, and it was reverted:

| Miss, with de061362 | Figure |
|---|---|
| Six busy loops beside the leader, creeping | The busy p99 was 2.05 times |
| A follower's link creeps down to 0.7 Mbit/s | The quiet p99 was 2.9 times |
| All voters lose 1.8% | 8 elections |

None of those was traced, or run without that commit. A quiet strand moves only when it is next paid into, so each pays once for a slow leader. Moving a few recently used ones ahead in each round was not built.

## What it costs

A round is 12 small messages among three voters. It takes 32 entries to earn one, and there are ten a second at most. An idle strand has none.
So a strand that is alone on its voters, and seldom used, keeps a mildly slow leader for up to 32 payments. A device that has waited in vain starts the rounds at once.
A verdict takes 1.2 s at the least, and a shorter stall moves nothing.

Devices' own waits are not reported, since any member could then move the lead. The voters' round trips and losses to their relays stand in for them. A path that is slow only between devices and the leader, and not through a relay, goes unseen. So do slow reads of pages, unless they leave all the node's transactions waiting.

## What to try next

- A former leader could name its successor when it refuses a payment, which would save the device a round of probes.
- Hosts near their capacity have not been measured. The busiest may shed strands that its fellows then hand back.

## Tests that changed

| Test | Change, and why |
|---|---|
| `TestALoadThatNoVoterCanCarryTriesEachOnce` | It allowed two elections. As `TestALoadThatNoVoterCanCarryMovesNoLead` it allows none |
| `TestTwoOfThreeVotersGoOnThough…` | It was expected to fail, and now [demands a commit](bugs/hopeless-candidate-blocks-election.md#if-neither-has-heard) |
| The rigs of `consensus` | Their nodes have monitors, and report their disks. No limit changed |
| The pins of the frozen core | `Peer.distance_ms` is gone, and so are the three fields of volunteers. No release has that core |
