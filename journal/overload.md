# Overload

**The problem.** When a link or a processor filled, nodes took the queue for a dead path and called again, and the handshakes kept the queue full.
A storm of phones cost busy strands a quarter of their payments, and a starved network stayed down after its load had gone.

**The decision.** Count what is sent, and stop sending most of it. Charge a cap for all that leaves the port. Let crowds in at a pace, and tell them so.
Treat slowness as a reason to wait, and only silence as a reason to go elsewhere.

Runs used 9 cores of a virtual machine whose other cores were busy, so processor times vary by half between runs. Counts don't, and decided most things.
They came from a temporary build that tallied QUIC's trace events, calls by outcome, and messages by kind. Each row is one run.

## What crossed the network

The small storm of [storm.md](storm.md): 500 phones, and three relays and three servers capped at 10 Mbit/s. In the herd's first ten seconds:

| Counted | How many | Needed |
|---|---|---|
| Sent by the relays | 36 Mbit/s, and 10,800 packets lost | 30 at most |
| Connections to relays | 1,500 | 500 |
| Sessions opened by phones | 4,000, most of them to each other | 1,500 |
| Stalls that servers declared, and their calls in consequence | 2,200 and 2,600 | None |
| Empty records that only acknowledged | 32,000, four packets each | Few |
| Mirrored records, switched on by the losses | 10,000 | None |
| Probes | 27,000 | 1,500 |

We had blamed handshakes. They were a second's worth of the link. The lasting loss came from the cap itself: it counted only what circuits carried,
and with small messages, headers and acknowledgements are a third of the bytes.

## The storm, step by step

| Change, each on top of the last | Busy answered | Busy p50, p99 (105, 109 ms when calm) | Phones late | All have paid |
|---|---|---|---|---|
| None | 89–93% | 760–970, over 5,000 | 34–67 | Never |
| Hubs; the cap counts everything; patience while the first hop answers; fewer acknowledgements (b5a7c66) | 87% | 876, over 5,000 | 181 | Never |
| The door (e7b9790), and appointments for queued writes (9af41b7) | 100% | 239, 1,081 | 6 | Never |
| Bulk paced by delay, first form | 100% | 117, 484 | 0 | 4.1 s |
| Bulk and feeds shaped to the uplink's rate (1059ffe) | 100% | 116, 313 | 0 | 3.1 s |

The second row is the lesson. It ended the losses and nearly all redials, and helped nobody: the herd's own live traffic was more than the link,
and fair shares of too little are too little. Only admitting less work helped. [storm.md](storm.md) goes on from the last row.

**The door.** Holding handshakes until there is room looks kinder than refusing, but to the caller it is silence, so it tries three more relays and TCP.
A refusal costs one small packet and says that the relay is alive. QUIC's own `CONNECTION_REFUSED` comes before the caller has said anything, so strangers could have used up
the allowance, which is what sank an earlier attempt. The door is therefore in the TLS hello, where the server name proves the pass. An alert can't carry a time, so callers retry at random.

**Appointments.** Replicating 25,000 queued writes filled the servers' uplinks for seconds. Refusing them would have wasted 4 MB of uploads at the worst moment, and a feedback loop
in the sequencer seemed more than the job needs: nobody waits for a queued write, and the promise is a minute. So a backlog opens with one write, and the answer says when to send the rest.

**Fair queueing.** The unit was the receiving device, which put every payment to a server behind all the herd's uploads. It is now the pair. Self-clocked queueing also made a 400-byte message
wait for a third of the backlogged flows, so the shaper goes by start times, with a head start of one packet.

**An uplink of unknown rate.** The first form paced bulk alone, and cut its rate on any delay over 4 ms in a 25 ms step. Every burst of Raft entries counted, and at a low rate it had one sample a step,
so it sank to its floor and catch-up moved nothing. The second shapes the whole port, looks only for a queue that stands for 60 ms on every connection, and never goes below 60% of what the link has just carried.
A feed waits 250 ms at most, so that a wrong estimate can't push live members into catch-up. On a simulated 10 Mbit/s link, bulk gets 82% and nine echoes in ten queue under 3 ms.

## Starved of processor time

`rehome --devices 600 --others 600` wants about 6 cores at 300 payments a second, and was given 3.

| Version | Payments a second | Answered before the fault | After | Slowest device | Not back in a minute |
|---|---|---|---|---|---|
| At first | 300 | 26% | 3% | | 93 of 241 |
| All of the above | 600 | 15% | 0.2% | | All 16 that still had a home |
| The allowance | 300 | 99% | 12% | 58 s | None of 713 |
| And calls keep to two relays | 300 | 96% | 23% | 56 s | None of 699 |
| The same | 600 | 63% | 15% | 47 s | None of 694 |
| And the changes [for full size](#at-full-size), on a busier machine | 300 | 85% | 11% | | 11 of 694 |
| And five allowances before hanging up (kept) | 300 | 96% | 22% | 49 s | None of 691 |
| That, with an allowance that fades more slowly | 300 | 99% | 12% | | 1 of 745 |

In the second row devices still dialled 400 times a second, half a minute after the last payment. Half of the dials ran out of their fixed 5 s, after both ends had done the work, and each slow one started TCP as well.
A process that had waited 8 s for a core also concluded that it had slept, and gave every connection 600 ms.

Now one number, the allowance, is added to every wait. Late timers, late answers and a crowded door raise it, up to 20 s, and it halves in twice its length, or 8 s at most. Silence doesn't raise it, so a dead relay
is left as quickly as before. Keeping to two relays took the connections made during the load from 3,300–3,900 to 2,100, of which the scenario itself needs about 1,400, and traffic stops when the load does.

Shunning a relay makes a wrong hang-up dear, and waiting longer for one cut the circuits dropped from 246 to 74. The margin to the minute is thin, and within the noise of these runs.

Goodput is not flat: with a relay's death on top of twice the load, most payments still miss their 5 s. What is sent then is mostly probes, heartbeats and feeds, which nothing sheds. [crowds.md](crowds.md) goes on from there.

## At full size

With all of the above but this section, one run of each on real machines still collapsed. In `storm`, 2,794 of 5,000 first payments failed and the busy p99 was 5 s for ten seconds.
In `rehome` at 6,000 payments a second, 12% were answered after the fault, devices sent 664 Mbit/s, and relay machines dropped packets at their sockets. The small runs had hidden three things, we think:

- They cap only what relays send. On links capped both ways, 5,000 hellos of 1,280 bytes, repeated every 450 ms, take a third of the way in. The door now sets aside half as much again for each arrival, and retries are sparser.
  A payment that waited its turn there went on for 9 s rather than 4, [which was undone](final-refusals.md#five-seconds-in-a-crowd-too).
- A dial to a silent relay is about twelve full packets. Scaled from the small run, 15,000 devices send it 200 Mbit/s. One that was silent while another answered is now left for 20 s.
- The door went by the number of cores, whoever else was using them. It narrows while goroutines wait over 10 ms to run.

These are inferences from totals, and were not measured one by one. With them neither collapsed, in one run each at 16590f6, though `storm` also had a fourth relay and `rehome` a third more machines:

| `rehome` at 6,000 payments a second | Answered after the fault | Slowest device | Median | Busy strand resumes | Circuits dropped | Devices sent |
|---|---|---|---|---|---|---|
| Before, on 24 machines (1fe4d98) | 12% | 48 s | 42 s | 24 s | 13,998 | 664 Mbit/s |
| After, on 32 | 79% | 39 s | 10 s | 4.5 s | 19 | 294 Mbit/s |
| After, on 30, with the relay killed | 31% | Over 60 s for 1,451 | 33 s | 10 s | 5 | 431 Mbit/s |

The last run answered only 82% before its fault, and we don't know why. So there is little margin at this load: the devices find new homes, but a network that is already behind does not regain its goodput within the minute.
[relay-death.md](relay-death.md) goes on from here.

## Processor time

In `tallyfield --scale 0.01` a payment was 35 feed messages, 48 Raft messages and 22 others, and relays sent 150 packets for it. TLS was 4% of a relay's profile.
The rest is per packet, and mostly waking threads: on this machine a forwarded message costs a relay 370–530 µs at 1,000 a second, and 75 µs at 30,000.

| Change | Effect |
|---|---|
| Hubs (2823269) | Connections made fell from 80 a second to 30 |
| Storage doesn't ask for acknowledgements | Empty records fell from 1,000 a second to 100. With fewer feed messages and heartbeats ([waking.md](waking.md)), a payment is 80 packets |
| One scalar multiplication for each exchange, not two | A session's handshake fell from 1.14 ms to 0.47, both ends together |
| A relay runs on as few threads as keep up | See below |

Two relays ran side by side under equal loads of 60-byte messages. These are microseconds of processor time a message:

| Messages a second | All 9 threads | 2 | 1 | Fitted | 9, reading once a millisecond | 1, likewise |
|---|---|---|---|---|---|---|
| 3,000–4,000 | 273–297 | 272 | 188 | 167 | 188 | 128 |
| 12,000 | 124–130 | | 78 | 84 | 97 | 68 |

Reading in ticks was not kept. It adds half a millisecond to each of a commit's four crossings, gains least when a relay is busy, and would overflow a default socket buffer at 1 Gbit/s.
Threads are fitted by how long goroutines wait, not by processor use, which would give a starved relay fewer still. Nodes are left alone, since one long statement would hold up Raft.

The first form guessed that a thread for each 384 MB of heap would do for the collector. The benchmark's heap was too small to show otherwise: on real machines each collection of 350 MB
held traffic up for 100 to 300 ms. A relay now starts its collections itself, on all threads (135acd7).

**Not tried.** A relay that forwarded sealed datagrams, with reliability end to end, would need a fraction of this. It would not be circuit v2.

## A relay that forwards nothing

Its pings are answered, so only a call through it tells. A standing circuit to itself would let every heartbeat test that, at 30 KB of the relay's memory for each device. So a device calls itself
only after a stall, and every five minutes. A time limit would drive devices off a slow relay, which is the collapse again, so the echo has to be overtaken by six pings in turn.
