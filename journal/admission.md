# Relays admit whole visits

**Decision:** a host or a capped relay whose wait stands takes visits at a pace, and the relay tells the rest to wait. [The protocol](../docs/formats/visits.md#admission) has the rules.

## The problem

Lateness multiplied a payment's packets by three to six. Full queues then dropped single packets, so the capacity went on payments that never finished, and the usual load kept it so.
[Letters](../docs/formats/visits.md) made a payment cheaper, and both tests of collapse passed with them alone. But that only moved the edge. With hosts that read 30% more slowly, or relays of 0.56 Mbit/s, twice the usual load ended as before.

Figures marked *model* are from the virtual clock of `tests/crowds`: three hosts, 48 strands, and 1,200 phones that start afresh to pay. *Goodput* is payments answered within a second, per second. Each is one run, and runs of one build differ by about 15%.

| Model, with letters | Without admission | With |
|---|---|---|
| Twelve relays, and hosts at 2.6 ms a packet. Goodput at 200 a second | 0 | 123 |
| The share answered; within a second, 3 to 6 s after that, at 100 | 0%; 0% | 100%; 84% |
| A phone's packets for each payment at the peak | 28 | 5.5 |
| Six relays of 0.56 Mbit/s. Goodput at 120 a second | 9 | 63 |
| The share answered; within a second, 3 to 6 s after that, at 60 | 38%; 4% | 99%; 73% |
| A phone's packets for each payment at the peak | 18 | 5.2 |

Those relays carry little more than the usual 60, so their backlog drains slowly.

## What was tried

A prototype had shown that credit works, and left holes. These are the changes from it, and what building them showed.

| Choice | Why |
|---|---|
| **No window until a host is pressed** | The prototype always had one, so every visit cost a grant, and a burst through a distant relay was refused by an idle host. Marks still flow in calm, at 7 bytes a visit, so that the pace starts from the real rate |
| **One `pace.Pace` for hosts and links** | The prototype set 4 kB aside for each newcomer, which capped an idle relay at its rate over 4 kB, and would have been wrong again with letters |
| **A visit is made of asks** | The prototype's visits were kept open by acknowledgements of feeds, so devices that stayed online shut newcomers out |
| A visit of 2 s or 32 asks, and then new credit | Built first. A reader pointed out that a transaction could then be a first ask, and a refusal leaves it in doubt. And a server with hundreds of payments on one connection could be silenced. Now a visit lasts while it asks |
| **Held messages stay queued** | The prototype dropped a peer's early messages, other strands' too. Now the courier shares one flag with its probes, and the mesh drops only those that nobody awaits |
| The socket's wait from the last packet of a batch | A mistake: that one has just come. With twelve relays and sessions, goodput at twice the load was 14, and 94 with the first packet |
| Going through the next relay after 2 s | It bounds a liar, but those who moved counted as fresh there. Goodput fell from 141 to 102 with slow hosts, and from 79 to 54 with thin relays. Now they say that they come back, by their frame's class: 120 and 68 |
| Going first for 2.3 s after an admission elsewhere | 123, against 141 for 0.6 s |
| Taking a refusal for "busy" only at the next repeat | That left gaps, in which couriers took the voters for lost and looked them up. The records took a fifth of the thin links. Noting it at once raised goodput from 41 to 63 |
| "Slow" from a pressed relay, too | 55 against 43, and 5 packets against 7.5 |
| A link's wait counted once or four times, not twice; a lower least rate | 36 to 55. None was clearly better |
| A relay that tells hosts how long voters' frames queue | Not built. One crawling relay would press every host |

## Real processes

This is CI's pulse: three relays of 1 Mbit/s, three hosts, and 120 payments a second for 10 s from payers who try three times. It is scaled down, on four cores of a shared machine, mostly four runs at a time. Each figure is one run, and each row includes those above it unless it says otherwise.

| | Goodput | Answered | Answered in the next 5 s | TCP connections |
|---|--:|--:|--:|--:|
| Letters, and no admission | 12 | 22% | 8% | 489 |
| Admission as the model left it | 31 | 52% | 87% | 54 |
| The wait to fellow hosts, with a least rate of 10 (19 without that wait) | 39 | 60% | 85% | 156 |
| A link's least pace by its cap: 0.9 a second, not 5 | 54 | 68% | 91% | 61 |
| One other relay first (28 without the wait to fellows) | 57 | 73% | 96% | 30 |
| The link's wait trebled, and a refusal for 1 s and never 2 | 65, 74 | 76%, 80% | 96%, 100% | 16, 4 |
| Variants with the whole wait to fellows, not half | 34, 51, 67 | 60 to 77% | 85 to 100% | 20 to 97 |

The model had hidden that a late visit goes on asking for 6 s, so that five newcomers a second were too many for a relay whose voters left them a seventh of its link.
Runs differ by more than most of these steps. By reading, that depends on how many pairs of voters share one relay, which their random keys decide. So the last four rows are weak evidence one by one, and CI can't yet demand 99%.
The build that was kept gave 57, 70%, 99% and 32 in one more run.

`overload --bottlenecks link` ran once for each build, both at once on those cores, and was stopped in its audit. With admission it found a capacity of about 1,500 against 1,800, goodput at ten times that of 18% against 4%, and recovery in 4.5 s against 15. The lower capacity may be the shared cores' doing, and wants a quiet run.
Tallyfield, `gray` and the slices were not run for this entry.

## What a reader broke

| Finding | What was done |
|---|---|
| Load that passes no gate drives the pace to its least, for honest phones | Each 32 live packets that a host reads earn a turn, and strangers' handshakes don't count in the wait. `TestWorkThatTakesNoTurnLeavesAShare`. The socket has no fair queue, so a flood still makes admitted visits late |
| A stall zeroes the recent rate | An interval in which the host stood still counts as one of 100 ms. `TestAStallIsNotTakenForALackOfCapacity`. See also [below](#a-stall) |
| A transaction as a first ask, and a server as one visitor | See above. `TestAVisitIsAdmittedOrRefusedWhole` |
| Moving on could start searches | It takes the next of three likely relays, with no ping. `TestALyingRelayHoldsADeviceUpOnlyBriefly` counts the packets |
| "Wait" must not hold acknowledgements or voters | `TestADeviceThatWaitsStillAcknowledges`. A phone's own requests for a copy do wait, for 2 s at most |
| The voters that a host names must expire | They last 10 to 20 minutes |

The test of the lying relay found that a probe for the way home slipped out during a wait. The tests of overflowing sockets found that a former voter, which the relay still let by, was never told that the host was slow.

## What a second reader broke

Each was found by reading, and has a test that failed before its fix.

| Finding | What was done |
|---|---|
| **The rule for a silent host shut idle ones off.** Nine junk calls from anyone, or calls lost in half a second's outage, went unanswered. The relay then passed nothing, so the host had no cause to speak until its keepalive: 13 to 14 s in 15 rounds of 16 | The relay nudges a host first, and holds asks back only if that is ignored too. Letting one ask through now and then was considered, but a stranger could take each of those. `TestAnIdleHostIsNotShutOffByAsksThatItDidNotAnswer` |
| **A stranger with a session took a host's credit.** Only calls name their sender, so a send counted as a member's visit: 11 of 40 passed, as of members | The session names the sender. That is kept for each relay, since a mark may come in a later batch. `TestAStrangersSessionTakesNoneOfAHostsCredit` |
| **A relay with a full link called a dead host slow,** so a device would take a dead majority for a busy one | It says that only of a host that it has heard within 1 s. `TestAFullLinkDoesNotCallADeadHostSlow` |
| **One slow fellow pressed a whole host,** if no other was being written to. Any one strand could supply it | The wait to fellows (fff94fb9) is gone. `TestAFellowsSlowLinkHoldsNoneOfAHostsVisitorsBack` |

We first counted a fellow's queue only behind a relay that said that its link was full. But voters' frames are no asks, so a relay seldom tells them that, and the pulse was no worse for it. These are seeds 1 to 4, four runs at a time on four shared cores, and all have the first three fixes.

| The wait to fellows | Goodput, % of the offered | Answered, % | In the next 5 s, % |
|---|---|---|---|
| As it was | 29, 58, 44, 54 | 52, 75, 71, 77 | 63, 100, 96, 99 |
| Only behind a full relay | 44, 59, 33, 57 | 70, 77, 63, 77 | 99, 99, 98, 100 |
| None | 49, 48, 56, 51 | 76, 69, 77, 77 | 100, 100, 100, 100 |

The last row ran later, beside other work, so it shows no more than that the signal is not needed.

`strandlab upgrade --gap 500ms --rate 400` passed once before these fixes, with no violation. It presses no host, so mixed releases under pressure have only their unit tests. Browsers under pressure were not tried.
By reading, a relay's table of hosts' fellows can be overwritten by a flood of calls to absent devices. A restarting voter then stands in line as a visitor until its fellow next calls it. That is not mended.

## A stall

The model's three hosts were stalled for 2 s at the usual load. They never recovered, though the pace fell to nothing: voters' sessions resend in bursts, which took 8 kB a payment offered, and that alone kept the sockets 3 s behind.

| After the stall | The socket's longest wait | It was gone after |
|---|---|---|
| Admission alone | Over 4 s | Never |
| A silent host gets only 8 asks | 3.1 s | Never |
| Voters resend patiently, and a host allows for its own socket in its timeouts | 2.7 s | 10 s |
| Both | 1.1 s | 8 s |

Patience that also took away the voters' least window halved the goodput at twice the load, so it leaves that alone.
The target is 5 s, so that was a miss, which [later rules](#the-crowd-after-a-silence) ended. The model charges 2.6 ms for each, where a real host spends microseconds.

### Nudges made it worse

With nudges, `TestBusyHostsBehindTwelveRelaysCarryACrowdAndRecover` failed half its runs. Twelve relays nudged a host that was already late, by our reading up to ten times a second each. This is the share paid within a second, 20 s after the stall, where the test demands 0.5:

| Rule | Runs that passed | Share |
|---|---|---|
| Nudges as first written | 5 of 10 | 0.08 to 0.92 |
| No nudges, which lets junk shut an idle host off | 5 of 5 | 0.64 to 0.96 |
| None before the eighth ask | 3 of 5 | 0.11 to 0.95 |
| None to a pressed host | 8 of 10 | 0.11 to 1.00 |
| And at gaps that double | 10 of 10 | 0.51 to 1.00 |
| The same, with none before the eighth ask, and the earlier rule for silence | 8 of 10 | 0.34 to 0.98 |
| **None to a pressed host, gaps that double, 4 asks, and 100 ms to answer** | 10 of 10 | 0.77 to 1.00 |

Taking back the refund of probes' retries, or bringing back the pace by fellows' queues, didn't help: 1 and 3 of 5 passed.
The cost is that a burst to an idle host over 100 ms from its relay can lose asks, which are then repeated.

A lying relay that says "slow" holds a device for over 3 s in 7 runs of 400. Trying another relay as soon as the word runs out ends that.
We first left that out, because with it four runs of 33 paid under 80% after an overload or a restart. That was chance, on a margin that the faults below had used up, and it is now in.

### The crowd after a silence

Counting packets by purpose for each virtual second showed what a host met as it spoke again: 600 visits in the first second, before it had felt any wait, and most of them by handshake, since their letters had gone unanswered for 1.6 s.
Rows add up. Figures are the share paid within a second, of those that began 5 to 7 s after the stall's end.

| Rule | Share |
|---|---|
| None | 0.02, 0.01 |
| A host that was silent takes its crowd by credit, and the long unanswered yield to fresh payers | 0.87, 0.92, 0.95 |
| A release ends a grant | 0.62 to 0.96 in eight runs, and 0.99 in four whole tests |
| The relay says that a host is silent, and phones put off their calls. A host stays silent though its grant lapses | 0.98 to 0.99 in six stalls |
| The same, but the stall comes while the host is pressed | 0.16 to 0.99 in twelve |
| A release from before the host knew of the crowd doesn't count | 0.98 to 1.00 in nine |

- **The end of the pressure cost a second of refusals.** The host stopped granting, and each relay kept to its last window until that lapsed. Whether this fell in the test's 2 s decided between 0.82 and 0.97 after twice the load. With releases it is 1.00.
- **The test was wrong too.** Its stall began at the very end of the spell after the restart, and caught the last 8% of those payments in every run.
- A relay's word could simply have pressed the host. We gave that relay a window instead, so that it can't slow another's visitors.

| Also tried, before the word of silence | Share |
|---|---|
| Nothing more | 0.98, 0.78, 0.88 |
| Voters double their wait after four timeouts | 0.65, 0.12, 0.37. With the final rules it made no difference |
| Those that come back leave one place of each window for fresh payers | 0.33, 0.22, 0.38 |
| The pace grows by 3% an interval at most, not 10% | 0.95, 0.13, 0.98. It was still pressed at the next stall, which is how we found that case |
| Phones never call | 0.84, 1.00, 1.00. A downgraded host needs the call, so it takes the relay's word |

## Hosts that took turns to be late

At twice the load, 3 runs of 28 had under half of the crowd pay within a second, where the rest had about 65%. Counts for each host showed them out of step.
While one refused its visitors, those got in at the other two, and probed them again and again for want of a leader: three to six letters a visit. That made those late in turn, and the insistent probes had them watch the leader, and sometimes replace it.

Each figure is one crowd of 200 a second, and the share of it that paid within a second.

| Rule | Share |
|---|---|
| None | 0.57, 0.33, 0.78, 0.73, 0.70, 0.58, 0.79, 0.71 |
| The pressure starts at the recent rate, not 1.5 times that | 0.66, 0.56, 0.77, 0.76 |
| The pace falls twice as steeply | 0.55, 0.46, 0.47, 0.42 |
| The pressure starts at one long wait, with no interval | 0.72, 0.88, 0.86, 0.89, but any pause of 60 ms would press a host |
| It starts as soon as a queue that has stood passes the target | 0.58 to 0.82 in eight. Committed and reverted |
| **Voters that have answered are spared while only busy ones are lacking** | 0.75, 0.84, 0.89, 0.94, 0.73, 0.82 |
| The last two together | 0.84 to 0.95 in six |

The price is that a leader which dies while it is said to be busy is missed up to 2 s later by the devices that had been told so. Others insist as before. That was not measured.
The hosts now carry nearly twice the usual load, so the test's crowd is 250 a second. At 300 it ran out of phones, which made the share seem larger.

### What reading these rules found

A second reader found no lost write and no wrong answer: none of the rules touches a send or a verdict. Only the first of these was run.

- In a transcript with a leader that is said to be busy and never answers, the first insistent probe leaves at 2.275 s. It left at 0.4 s. That leaves an election 1.7 s of the payment's four.
- A jam is told to a device, and not to a pair. So one strand whose own frames queue at a capped relay makes that host's other voters leave it too, or back off there. A relay that lies can do the same, but could as well drop their packets.
- A relay remembers a host's silence until the next ask, however late that is. Visitors are then told for a second that it is slow, though it may have died since it spoke.

That crowd's share still had a tail: 0.37, 0.40 and 0.50 in 41 runs, against a median of 0.66 and a limit of 0.32. A host that is idle while the others refuse lets many in, whose payments all come once those open up.

| Nine crowds of 250 a second each | Share |
|---|---|
| As it was | 0.37 to 0.74 |
| The pace grows by 1% an interval while all its turns are used | 0.56 to 0.73 |
| The pressure starts at one long wait | 0.63 to 0.77 |
| Voters are spared for 4 s, not 2 | 0.59 to 0.78 |
| **One that comes back goes first at no second host, unless it was refused for 4 s** (tried without that exception) | 0.67 to 0.79 |

With the last, 36 whole tests gave a median of 0.71, and 0.43, 0.49 and 0.51 at worst. So the tail has moved, and has not gone. Every share after a fault was 0.97 or more in all 77.

## What it replaced

The relay's turnstile, the word that a host is swamped, and the courier's longer search at a crowded relay.
The retry budgets stay. Sessions still resend by themselves when no relay says anything, as on a direct path, and no run showed that they can do without.
