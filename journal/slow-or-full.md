# Telling slow from full

## The problem

A device took any delay for a queue. With a leader whose syncs took 200 to 500 ms, devices refused 97% of payments while it idled, and a path that lengthened by degrees cost 20 s of refusals.
And a caller with no deadline counted as patient, though every stock client is one and hangs up. Its device kept eight in flight whatever the window said, so at twice the capacity every verdict came after its caller had gone.

## The window

The leader now names two parts of each wait: its queue, and the commit. The first closes the window and the second doesn't. The hard part is the rest, the way there and back.

| Option for the way | Result |
|---|---|
| Ignore it, so that only the leader's queue counts | Not built. The leader can't see a full relay or link, and `TestANarrowLinkKeepsItsGoodputUnderOverload` has nothing else that holds phones back |
| Act only on a delay of over a second | Not built. A window that grows with its answers has made 2 s of queue by the time that it sees one |
| Recognise a longer path by its shape, as a plateau | [What there was](bugs/longer-path-passes-for-overload.md). It needs one clean step. Deleted |
| Have relays mark packets | Not built. It misses the phone's own radio, and every router |
| **Hold back only devices whose load has risen, and all once the way has grown by a second** | A queue forms because someone sends more. 201 of 201 payments commit from 4 s after a path lengthens, in a step or by degrees |

**The price.** If a link narrows under a steady load, or new devices fill it, the queue reaches a second before anyone holds back. We have not measured that case. And a device whose load rises on a path that has lengthened still needs two common pauses, up to 20 s.

A commit does wait in a queue if the links between voters are full. So while over 32 KiB wait to leave for a majority, the leader reports the commit time from before, and the rest counts as the way. No test has such a link.
The first version took any unsent byte for a full link, and 34 of 221 payments committed behind a merely slow commit.

### What was got wrong

| Guess | What happened |
|---|---|
| A steady load may burst by eight | Forty phones then put 3 s of queue on a narrow link. It is three, and a quarter of a second's worth |
| The usual rate can be that of offers, over 2 s | It lagged a device that had just started, and soaked up a flood's first moments. It now counts prompt verdicts, by a quick average and a slow one |
| With that rule, the lenient goal before an overload is proved can go | A phone that started during a spell of delay had no usual rate, and a tenth of all payments in `TestSpellsOfDelayRefuseNothingAtAnOrdinaryLoad` were refused. It stayed |
| The leader's queue can go by a round trip's shortest, as the way does | Members are served in turn, so each burst's first is always prompt. Windows swung, and only 75% of a flood was refused in time. It goes by the mean |
| So can the way, in an overload | A full relay drops at 100 ms. Windows grew to 30 while waits were 300 to 570 ms and the shortest 70. Once an overload is proved, the way goes by the mean too |

## Patience is shown, not presumed

The leader refuses whatever has queued for 400 ms, with or without a deadline. The device takes it back into its line, since only there can a fixed number of callers be told from a flood. So 300 goroutines on a leader of 100 a second still see no error.
Callers that hang up count as still waiting, or a line that lost them as fast as they came would look fixed. One that has really waited 2.5 s is marked, and the leader keeps it, so that nobody starves.
A strand's only job is left to the server's intake. Refusing those at 400 ms tripled what a crowd sent, from about 500 to 1,680.

On the virtual clock, thirty devices whose callers only hang up offer twice a leader's capacity. They get all of it, 99% of the rest are refused in 500 ms, and no outcome is unknown.

## On real processes

Single runs of `strandlab overload` on loopback, seed 1, with the data in memory and rests of 8 or 10 s. The rest of the program changed between rows, so they don't isolate one change. None is the worst of three, so **no target counts as met**. Every audit was clean. Bold is a miss.

| Bottleneck | Build | Capacity | Goodput at 2 and 10 times | Refused in time | Recovered | Quiet strand |
|---|---|--:|---|--:|--:|--:|
| Link | Before | 1,239 | **62%**, 118% | **62%** | 0.25 s | 100% |
| | The new window, 486691ae | 1,936 | 115%, 130% | 97% | 0.25 s | 100% |
| | With the mean way, and a lead that moved 9 times | 1,936, given | 108%, 105% | **94%** | 0.25 s | **85%** |
| | 37ae3159, where it moved 8 times | 1,936, given | 109%, 109% | 97% | 0.25 s | 100% |
| Leader | 486691ae | 1,402 | 90%, 84% | 97% | 0.25 s | 100% |
| | All three voters slowed, † | 209 | 189%, 331% | **65%** | 0.25 s | 100% |
| | The same on quiet cores, 37ae3159. The lead moved twice, and the control took 1 s | 633 | 151%, 118% | **93%** | 0.25 s | 100% |
| Relay | With the mean way | 7,373 | 110%, **12%** | **8%** | **No** | **27%** |
| | `--slowdown 48`, † | 1,051 | 124%, 189% | 96% | **No, and nor did the control** | 100% |
| Device | Before | 1,868 | **14%, 20%** | **1%** | **No** | 100% |
| | The new window | 2,029 | **20%, 32%** | **1%** | **No** | 100% |
| | And clients with no timeout are told in 1.6 s | 2,030, given | **24%, 28%** | **1%** | **No** | 100% |
| | And 24 refusals a round, not 192 | 2,030, given | **43%, 52%** | **0%** | 2.5 s | **98.95%** |

† On cores shared with builds and tests, where the search finds too low a capacity. The other rows had seven quiet cores.

**The link** missed because callers with no deadline waited in line for seconds. Later, a full relay made the lead move, since it queues the leader's packets most. Each move resends what is in flight. Putting moves on probation has not stopped that.
The mean way, and a goal of 100 to 300 ms in place of 200 to 300, came in together with those moves, so their own gain is not shown.

**The relay** at ten times is 220,000 tries a second from the lab's one process, whose refusals were then seconds late. We take that row to measure the lab.

**The leader.** Once the lead moved by comparison, slowing one voter only made it a follower, and the lab's own process collapsed under ten times the new leader's 5,900 a second. A profile with no SQL in it showed that. The scenario now slows all three.

**The device can't meet its targets against this client.** A payment costs it about 125 µs and a refusal 20 or more, most of that the kernel's write. With three tries each, 90% at twice the capacity would need refusals of under 4 µs, and so would 75% at ten times, by far.
Only a client that holds back could do it, and making the lab's do so would prove nothing. What can be mended is the hang-ups: a client with no timeout was told after up to 4 s, and came back as a new connection. It was then told in 1.6 s. That figure suits the lab's payers, who wait 2 s; a hastier client still reconnects.
Refusals given before they were due still took 41% of the processor, against 15% for serving. Cutting their ration gained most, and costs the few prompt refusals that there were.

**The control** with no overload recovered within a second in every run on quiet cores, the old program's included. It failed only on cores that were shared with builds and tests, so that may explain the earlier failures too. They were not traced.

`strandlab cold`, with 300 sleeping phones, one run each on shared cores, had a p99 of 266 ms on `lte` and 1,445 ms on `3g`, against targets of 500 and 2,000. So the handshake was left alone.
What would shorten the `3g` tail: a handshake's packets are never echoed, and echoes stop whenever a round trip is 50 ms over the least, which there is nearly always.

## What a review found

Another model ran 80 pools of workers with no deadline on the virtual clock, before and after. Of those that had seen no error, over half now did: 32 workers that started over a second lost 273 of 320 writes.
A pool that starts up is a growing line, and its refused workers come straight back, so the line stands for good. The one test had started all its callers in the same instant.

| Fault | Now |
|---|---|
| Pools were refused | A caller that has the time is refused early only on evidence: a hang-up, or a line too long for 5 s. A fixed number gets its window of eight back. All those pools ran clean again, and four of 1,000 to 3,000 callers that had not before |
| Twenty members with one caller each and deadlines of 3 s lost 82 of 200 writes, and before none | A device's only caller is held back once. They lose none, and one on a path of over 500 ms |
| A device that was held back for 4 s asked nobody, and reported `no_quorum` of a healthy leader | It asks after 2 s |
| A load that rose on a longer path was refused for 20 s | A steady device adopts the longer way. If both come within seconds, it is still refused |

**The price is late refusals at the start of a flood,** until its first caller hangs up. On real processes at twice the capacity, 83% were refused in time at the link, where 97% had been, and 65% at the leader, where 93% had been.
Goodput was 107% and 114% at the link, and 193% and 173% at the leader. That run moved the lead eight times, and did not count as recovered in its 6 s of rest, though payments were good after the first.
On a long path to a slow leader, one device's pool still takes up to 40% longer than with the old window. Neither skipping the common pause nor a longer goal for the queue helped.

Serving the newest first keeps the goodput meanwhile. Sending the older ones whenever there was room left a few in doubt in half the runs of `TestCallersThatHangUpKeepALeadersGoodput`. So they stay on the device, and that test keeps its limits.

**The 1.6 s was fitted.** These are single runs of the device's core, with pulses of 7 s, at 2 and 10 times 2,030 a second.

| Clients with no timeout are told after | Payers wait 2 s | Payers wait 1 s |
|---|---|---|
| 1.6 s | 62%, 67% | 12%, 3% |
| 4 s | 21%, 14% | 13%, 7% |
| **A wait that grows until one hangs up** | 33%, 27% | 11%, 3% |

The last is kept since it presumes nothing, though it does worse in the lab. None helps with hasty payers, who also cost a quiet strand three fifths of its goodput.

By reading, a refusal is still final, since only a transaction with no copy on its way returns to the line. A hush stops the waiting clock for a hundredth of the time at most, and never a deadline.
A member whose every transaction goes on trial is never refused for its wait. That was so before, and holds up only its own line.

**One hasty caller passed for a flood,** as a later review by a model found. Beside 32 workers with no deadline, one caller that hung up or had a deadline of a second cost them up to 147 of 192 writes, in 7 cases of 16.
Before these rules it was 2 of 16. It now takes two callers that run out of time within 4 s, and `TestOneHastyCallerGetsNoPatientOneRefused` loses no write. The figures on real processes are from before that.

## Next

[The first seconds of a flood](floods.md) goes on from here.

## Tests changed

| Test | Why |
|---|---|
| `TestPatientCallersWaitUnlessThereAreTooMany` | It demanded that 1,024 callers with no deadline wait for ever. `TestOnlyACallerThatHasShownPatienceWaitsLong` replaces it. `TestAFixedNumberOfPatientCallersIsNeverRefused`, unchanged, holds what users see |
| `TestOnlyAMemberWhoseLineStandsIsRefused` | A member's last four no longer wait for ever |
| The courier's `overload.txt` | Two stories need a final refusal by the leader, so their first caller has a short deadline. One with no deadline now waits after a refusal, and has no window of eight. A growing line is seen when it grows, not at the next tenth of a second |
| `TestAPathThatLengthensGraduallyIsNoOverload`, `TestALargeWriteIsStagedInHalfAMinuteOnSlowDisks` | They were expected to fail, and keep their limits |
| `slow-relay-holds-up-payments` | The script gives way to `TestAWriteOfJustUnderAMebibyteIsStaged` |

## Large transactions were refused early

Three callers a strand, each with 60 s and a batch of 1 MB, were refused within 2 s on a host whose cores were full. The cause was found by reading.

A large delivery skips the window (`needsRoom`), so `mayReturn` never takes it back, and its verdicts never show that its callers are a fixed number.
It therefore left without `Patient`. The leader's sweep refused it after 400 ms unless it was alone in the queue, and that refusal was final.
The courier had the same gap before the refusals were seen. What probably exposed it is a35c061d, since which jobs wait in the queue while the links to a majority are backed up. That was not bisected.

A large delivery now goes as `Patient` whenever `mayBePatient` holds, so it may queue for 5 s. `largeWindow` already bounds what a device has in flight.
In `TestPatientCallersOfLargeTransactionsWaitTheirTurn`, 52 of 72 writes were refused before, and none is now.
The lab sent such batches again after a refusal, and no longer does. Without that, eight strands of a small `storm` took 160 of them with none refused, on a machine at four times its load.
