# What was still queued after an overload

**The problem.** Goodput held at three of `strandlab overload`'s four bottlenecks, but payments were still slow 10 to 15 s after the load had fallen. We expected windows that were slow to open again.
A line of figures for each second ruled that out: refusals end within a second. Counters in a temporary build showed a different cause at each bottleneck, and each was the feed.

Every figure here is one run on a quiet 8-core virtual machine, unless it says otherwise.

## A relay's link: acknowledgements rode in the feed

Now and then one device of the forty stalled for 0.3 to 3 s, in the calm as much as afterwards. Devices counted 45 timeouts a second on the urgent channel, though the relay dropped no live packet.
A session put an acknowledgement in any packet that was leaving but bulk, and the relay was dropping half of the feed. Two timeouts collapse a window, and the device's budget for resends was spent.

| | Goodput at 2 and 10 times | Recovery | Worst p99 of a second, after the first of each rest |
|---|---|--:|--:|
| Before, two runs | 106%, 102%; 114%, 108% | Over 15 s; 5.75 s | 5,000 ms |
| An urgent packet's acknowledgement stays out of a lossy feed (3b6055a) | 113%, 114% | 0.5 s | 64 ms |

## A relay's core: the feed didn't yield

Nine tenths of what the relay forwarded was feed, during the overload too. It shed only from a queue that never emptied for 100 ms, and forty windows that open together empty it between their bursts.
Sessions didn't yield either, since they take a delay that their smallest window can't cure for the path's own. So only the payments held back.

| Each with the one before, but the last | Capacity | Goodput a second at 2 and 10 times | Recovery |
|---|--:|---|--:|
| Before | 756 | 677, 610 | Over 15 s |
| Feeds and bulk are shed by the mean wait | 1,761 | 1,507, 1,318 | 4.75 s |
| **A device in a lasting overload puts up with 200 to 300 ms of queue, in place of 100 to 300** | 1,455 | 1,685, 1,318 | 0.25 s |
| And while the mean is high, seven feed packets in eight are shed whatever their own wait | 1,405 | 1,652, 2,145 | 0.25 s |

The search for the capacity varies by a fifth between runs, so go by the rates. The last row was not kept: one pause of a healthy relay would cost every feed through it 100 ms of packets.
The window mattered because a starved relay runs in slices 50 ms apart. A payment crosses it four times, and that wait alone was the old goal.

We first designed a second congestion control at the feed's source, with a slow drain afterwards. It would have needed the follower to tell awaited entries from others, and left copies minutes behind.

## The leader's core: leaps

The leader spent 31% of its time encoding leaps for its third of the subscribers, and 25% running SQL. A leap costs more as the ledger grows, so after a pulse half the load nearly filled the core. Once each leap was [encoded only once](feed.md), the capacity rose from 740 to 950, and recovery took 0.75 s.
What is left of the p99, calm or not, is a collection every 2 s, which on a quarter of a core lasts 200 ms.

## The devices' own cores

With the cheaper feed the starved relay carried 3,300 payments a second, so ten times that is 100,000 tries a second on the forty devices, which share the lab's process. They collapsed, with 240,000 goroutines.
Each refused try was numbered, queued for 50 ms and collected. A standing line now takes only enough to fill the window's next room, and refuses the rest before any of that.

| At ten times | Goodput | Refused in 500 ms | The quiet strand |
|---|--:|--:|--:|
| Before | 27% | 21% | 35% |
| Refused at once, in pulses of 6 s and with the profiler on | 105% | 85% | 100% |

The late ones were in the first seconds, when the line waits 400 ms to tell a burst from a flood. With over 128 impatient callers in it, it now waits 200.

## A crowd that pays once

A window holds back a device with many payments, and a member's line holds back a member. Phones that each pay once into different strands meet neither.

| Signal | Why not, or why |
|---|---|
| The device's own probe was slow | It can't tell a crowd from its own bad link |
| The wait for a core | The queue may as well be in a socket, the disk or a follower |
| The share of late verdicts, steering the share let in | It needs each strand's own base, and learns 2 s late |
| **Strands waiting, over strands answered in 400 ms** | It is the wait by Little's law, known at once, and needs no base |

The leader says so in its answer to the probe, before it opens SQLite or wakes its followers. The device refuses that payment, and the next tries without a packet.
On the virtual clock, 320 strands offer a server 200 payments a second for 10 s, three times each, where it can run 50:

| | Sent | Good, of 500 possible | Refused in 500 ms | Good 3 s later |
|---|--:|--:|--:|--:|
| Before | 2,023 | 116 | 361 | 12% |
| Turned away at the probe | 666 | 203 | 1,470 | All |
| And on arrival, past half as many again | 559 | 454 | 1,508 | All |
| And newcomers don't all go before a strand that has run | 573 | 348 | 1,507 | All |
| And a refusal on arrival turns the next tries away too | 506 | 425 | 1,507 | All |
| **And a strand with nothing to run doesn't wait for a core** | 492 | 492 | 1,508 | All |

The second row leaked: a device that has just had a late verdict sends its next payment with no probe.
The rest showed two faults in the sharing of cores. Its clock moved only when a strand ran for a second time, so a crowd starved every busy strand outright.
Mending that made things worse, since each strand queued again after its one payment, only to find nothing to do, and the line held 140 strands where 22 had work.

A relay that is so far behind that it leaves phones' packets unread now also answers new connections with `busy`. A phone then sends one packet a second, and its payment ends certainly unsent.

### On real processes

`tallyfield --scale 0.03 --relays 2 --without sizes`, with every role on one 8-core machine, whose devices take most of it. The usual load is 180 a second.

| Goodput a second, and recovery | Four times | Ten times |
|---|---|---|
| Before | 249, over 10 s | 2, over 10 s |
| Turned away at the probe only | 156, 3 s | 106, over 10 s |
| All of the above, and the cheaper feed: two phases of each | 406 and 512, 2 s | 330 and 522, 18 s |
| The same in later runs, with the machine's load average at 100 to 2,000 | | 60 and 0 |

**Ten times didn't recover in time there.** The messages to each fellow voter queued by the thousand, for 10 s: their round trip was 1 to 2 s, and their window its least, 16 packets.
Part of that round trip was the voter's wait for the socket behind 400 to 1,300 phones, so voters now have a line of their own. The one run with that was among the worst, on a machine that was thrashing, so its gain is not shown.
A least window of 128 packets kept that queue near 200 messages in one such run. It was not kept, since on a narrow link it would be a second's queue.
The window turned out to have stopped growing under a delay that it didn't cause, which afb210e mends. This rig was not run again.

## Where it stands

`strandlab overload --bottlenecks NAME --seed N`, with every change above. Seed 141 is at 0a6709a, and 142 and 143 at 2c2d4b5: the four bottlenecks ran side by side, on 8 cores each of one 32-core machine.
Seeds from 151 are at a473afb, alone on an 8-core machine. No run had an election. Bold is a miss.

| Bottleneck | Seed | Capacity | Goodput at 2 and 10 times | Refused in 500 ms | Recovery | Memory | Quiet strand |
|---|--:|--:|---|--:|--:|--:|--:|
| Leader | 141 | 1,660 | **71%**, 79% | 97% | **Over 15 s** | 1.4 | 100% |
| | 142† | 1,193 | **89%**, 83% | 98% | **9 s** | 1.7 | **51%** |
| | 143 | 1,049 | 111%, 116% | 97% | 0.5 s | 1.4 | 100% |
| | 151 | 1,151 | **59%**, 75% | **94%** | **7.25 s** | 1.5 | **16%** |
| Relay | 141‡ | 8,232 | 106%, **9%** | **2%** | **5.75 s** | 1.8 | **28%** |
| | 151 | 6,362 | 95%, **20%** | **12%** | **7.5 s** | 1.5 | **35%** |
| | 152 | 6,127 | 97%, **25%** | **23%** | **10 s** | 1.4 | **29%** |
| | 153 | 8,036 | 93%, **13%** | **7%** | **7.75 s** | 1.2 | **31%** |
| Relay, `--slowdown 32` | 142†‡ | 2,952 | **78%, 52%** | **94.6%** | **Over 15 s** | 1.3 | 100% |
| | 143 | 2,101 | 111%, 120% | 97% | 2.75 s | 1.4 | 100% |
| Link | 141 | 1,416 | 92%, 96% | 99% | 0.75 s | 1.4 | 100% |
| | 142† | 1,407 | 91%, 95% | 99% | 0.75 s | 1.3 | 100% |
| | 143 | 1,400 | 92%, 98% | 99% | **Over 15 s** | 1.5 | 100% |
| | 151 | 1,395 | 92%, 97% | 99% | 0.75 s | 1.5 | 100% |
| Device | 141 | 1,696 | **38%, 48%** | **1%** | **6 s** | 1.3 | 100% |
| | 142† | 1,597 | **40%, 41%** | **1%** | **6 s** | 1.2 | 100% |
| | 143 | 1,643 | **48%, 40%** | **1%** | **5.5 s** | 1.3 | 100% |

† The host withheld some processor time. ‡ Our time limit cut the audit off. Every other audit was clean.

- **The relay has outgrown the rig.** It carries eight to eleven times what it did, so ten times that is 180,000 to 250,000 tries a second from one process, and we believe that it is that process which collapses.
  That is still a real limit: a program that floods an embedded node with goroutines is held back by nothing until it reaches the commit client. The scenario needs its load from several processes, or a slower relay.
- **The leader does from 700 to 1,300 a second in a pulse,** and the search for its capacity gives anything from 1,050 to 1,660. It runs first, on a small ledger, so we think that it finds a rate that the grown ledger can't keep.
  In the late recoveries single seconds had a p99 of 300 to 400 ms, long after refusals had ended.
- **The quiet strand starved at the leader in two runs of four, and we don't know why.** In seed 151 it did so through the whole first pulse, and not at all in the second. Five runs up to bc456ef had 98 to 100%, so it may be new.
  We would look first at its wait for a core, which is charged by the wall clock, and at its Raft messages, which share one session with the busy strand's.
- **The link's one miss** has no trace, and its cause is not known.
- **The device's** is [arithmetic](api-admission.md#a-gate-before-package-http).

## Does an overload outlast its cause?

We looked for work that an overload leaves behind and that brings it back, above all [the catch-up that ends a doze](bugs/doze-ends-in-a-burst.md). None was found, so there is no test to show one.

- **On the virtual clock,** 20 seeds of `strandlab sim --pulses` overloaded the relays' cores and links and the servers' packets and work. From 5 s afterwards 99% were goodput, while every device caught up at once.
- **On real processes with a narrow link,** refusals ended within a second, and none came in the next 30 s.
- **With a starved leader,** they ended within 2 s after each of eight pulses. Spells of refusals came later in three runs of four, and in some earlier runs they hardly stopped.
  But they came too in a build whose dozes never end, and in four of eight control runs with no overload at all. `recovered_s` was 29 to 40 in the four controls that ran beside those pulses, since any late stall sets it.

The machine was shared, with a load of 30 to 90 on 32 cores. So an echo on a real core is not ruled out: that needs the same pairs of runs on a quiet one.
