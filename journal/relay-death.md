# A relay's death at full load

This is about the first transport, on QUIC. [circuits.md](circuits.md) says what replaced it.

**The problem.** With 30,407 devices and 6,000 payments a second, [`rehome` missed four of its five targets](overload.md#at-full-size): 39 s for the slowest device, 4.5 s for the busy strand,
2.7 cores at a survivor, and 19 circuits dropped. With the relay killed, 1,451 devices were not back in a minute. There would be one more chance on real machines, so the causes had to be found at a twentieth of the size.

**It still misses** at its strictest: see [below](#the-stricter-runs).

**The decision.** Make a packet cheaper, make only the connections that the move needs, and let consensus pass the crowd. Leave detection as slow as it is.
[The first release's table](first-release-measurements.md#a-relays-death) has the results. The figures here are single runs on three to five cores of a busy machine, so trust the counts.

## What a packet costs

A scratch program gave one relay a survivor's mix: 1,400 devices, four hubs, and 5,500 messages a second of feeds, payments and Raft.
We expected acknowledgements and QUIC. `perf` showed what pprof can't: a fifth of the time was Go's monitor thread, and a tenth more was waking it.
Each ordinary system call wakes it if the process was idle, and it then polls every 20 µs.

| Relay, steady | Cores | Median echo |
|---|---|---|
| Ordinary calls, one thread | 0.38–0.42 | 0.46–0.51 ms |
| Raw `sendmsg` and `recvmmsg` (bb873dd), one thread | 0.21 | 0.30 ms |
| The same on three threads | 0.37 | 0.45 ms |

Raw writes also skip the socket's one write lock. The price is a file of unsafe code for Linux, and a node on one thread keeps the ordinary calls, since that monitor is what interrupts a long statement.

| Also considered | Why not |
|---|---|
| Fewer acknowledgements | quic-go's rule and its 25 ms are constants |
| A cheaper handshake | An arrival with three circuits is 1.4 ms, of which TLS is 21% and the collector 19%. Resumption is no use at a relay that a device has never met |
| Adding threads more reluctantly | Tried: 1.15–1.25 cores in a crowd, against 1.10–1.30 |
| At most 500 records a second between two servers | It would save about 0.15 core at the worst survivor, by arithmetic, and add up to 4 ms to a commit |

Servers called each other through their own homes, so a few relays carried all of Raft. Each pair of hubs now has its own ranking (22bfe36).

## The busy strand

Two things held it up. We found both by reading the code against the 4.5 s, and confirmed them in tests on a simulated clock.

- A device's session to the leader stalled, it dialled its next relay, and the door turned it down. That raised its allowance to 4 s, which the sessions to the other two voters then waited out on the dead relay.
  Now the first session's verdict serves for all (e1363be), and devices in constant use have a share of the door to themselves.
- Voters took 720 ms to leave the relay, and Raft takes 400 to give up on a leader, so every strand that met there held an election. A hub now leaves in about 300 ms if its first hop is silent too (ebcd17f).
  A wrong guess costs it one session handshake. A phone would pay for a connection, so it still waits.

In the small run the strand resumed in 2.4 s before, and in 1.6–1.9 s after. Later the host grew busy, the same work took a third more processor time, and timers ran a second late:
it then took 1.6, 4.6 and 8.1 s. The build that had given 1.6 s took 13 s in those conditions, so we put that down to the host.

## Connections

A displaced device needs one connection, and the fellow who calls it needs another ten times in eleven: 1.9 in all. We counted 2.2 in a calm run. Calls and lookups tried a further relay after 250 ms,
however well the first was going. They now wait longer once the relay has been heard, and the count is 1.9.

## Dropped circuits

The relay's counter now says why. On three cores at twice their capacity, 77 of 89 were devices hanging up on a relay that had answered, and 12 were failed echo tests.
A starved process had judged its lateness by its timers, which jump Go's run queue, while packets wait at the back of it. It now yields and times that too (579eba8).

| `--rate 600 --fault kill` on three cores | Dropped | Answered after | Slowest device |
|---|---|---|---|
| Before | 89 | 37% | 44 s |
| After, with other changes to consensus | 0 | 62% | 33 s |

## A collapse that outlived its cause

With 2,600 devices moving to two survivors on five cores, nothing was answered for 30 s, although servers answered 5,000 probes a second. They sent 4,800 votes in ten seconds and received 200.
A relay's backlogged connection to a server serves its streams in turn, so Raft had one turn among a thousand. With no leaders every device probed, which kept the backlog up.

| | Votes and heartbeats that arrived | Answered after | Slowest device |
|---|---|---|---|
| Equal turns | A tenth | 1% | 59 s |
| Servers' circuits first, and lookups rationed (4b4ce72) | All | 19% | 47 s |

The relay takes a connection with 32 circuits for a server's. Having the caller say so would need it to know the callee before the first handshake, and would be no harder to fake.
That run is still far beyond its cores, and goodput still falls under such overload.

## Why the slowest device takes 18 s

It is idle, and has just pinged: 15 s to the next ping, and 2.5 s for a radio to wake. A device with work notices in 0.8 s, so those come first by themselves.
One more ping when a feed goes quiet would cost an idle phone nothing, but would bring all 15,000 to the doors within 5 s, and the survivors' two cores are the tighter target.
We had supposed that a kill tells them all at once. Over UDP it doesn't, and the two faults look alike.

## A pass that was too easy

The first runs on real machines met every target, with the busy strand resuming in 0.49 s. That is less than a device takes to notice, so none of its devices had been using the victim.
The survivors also took 16,000 connections where the move needs 29,000. The lab had woken 7,200 devices a second, the victim's socket had dropped 400,000 packets, and many calls had settled on a second relay beforehand.
The scenario now wakes 1,000 a second, and counts the devices that had no other connection (106bbae).

## The stricter runs

Both missed, on 28 machines, and there was no time to act on them. This is what their timelines show.

**One relay can't carry 3,000 payments a second.** With 30,407 devices the victim took 5 of its 8 cores and its socket dropped 15,000 to 20,000 packets a second. Its timers were mostly on time,
so we suspect the socket's single reader, or the loss that then throttles the servers' connections. Several sockets on one port were not tried. Our estimate had been 3 to 4 cores, from a benchmark a tenth the size.
Devices moved away before the fault, the busy strand's among them, so its 11.5 s may have begun before the fault too.

**With 60,407 devices the survivors collapsed.** The victim had a quarter of the traffic, and all was answered before the fault, though with a p99 of 1.7 s. Then:

| Seconds after | Answered | Busiest survivor | Its machine's dropped packets | Connections taken | Turned down |
|---|---|---|---|---|---|
| 0–5 | 98% | 1.6 cores | 7,000 | 13,000 | None |
| 5–10 | 50% | 2.5 | 200,000 | 19,000 | 2,000 |
| 10–15 | 1% | 2.7 | 320,000 | 14,000 | 19,000 |
| 25–30 | None | 3.2 | 90,000 | 18,000 | 7,000 |

They took 100,000 connections where the move needs 29,000, so devices that had never used the victim were leaving survivors that dropped their packets. The door did not prevent it:
it goes by the scheduler's queue and not by the socket's, and even when strained admits 250 a second at each relay. Closing it further while the socket overflows is what we would try first.
Three survivors shared each machine with its tunnel.

**The same run with a machine for each relay did not collapse** (389599c, 35 machines, the same seed). The survivors took 33,000 connections, the worst machine dropped 17,000 packets in its worst five seconds, 97% was answered,
and the slowest device took 28 s. But the victim again overflowed beforehand, at 4.6 cores, and 3,000 devices had left it, so that run was also lighter. The busy strand took 4.6 s and a survivor 2.55 cores.
So one relay's ceiling on these machines is near 1,500 payments a second, and survivors that share their cores don't shed load but spread it.
In every one of these runs the busy strand's devices had a second relay before the fault, and a survivor's timers ran 200 to 750 ms late while the crowd arrived. We suspect its collector, and have not shown it.

## A door held shut by those who had left

`tallyfield` at full size collapsed at twice its load, when the devices' machines ran out of cores, and stayed at 30–39% answered after the load had fallen back. Devices sent 2 to 3 Gbit/s, against 0.15,
while the relays took a third of their usual connections and counted almost no refusals.

We first blamed hellos repeated into a lossy link, and designed a limit on dials. But the one device machine with counters had received nearly as many packets as it sent, so something was answering.
The relay allowed 512 handshakes in progress. quic-go abandons a dial without a word, as whenever a device goes back to sleep or TCP wins, and that handshake then kept its place for 15 s.
So 34 of those a second shut the door, with a refusal that no metric counted and that devices took for a failed relay. They dialled the other eleven at once, and abandoned more.

A handshake now counts for a second, that refusal means "wait your turn" like the door's own, and a device remembers across sleep that QUIC works (1bb47ce).
A test on a simulated clock shuts the old door with 600 callers. `tallyfield` at 0.035 with starved devices recovered even on the old code, so the link to the full-size collapse is an inference.

## Found on the way

- **A full relay collected its heap every 15 s, on one thread.** The command's habit of returning spare memory when quiet suits a server. At 40,000 reservations each such collection took 6 s, the socket overflowed, and retransmitted pings kept it full.
  Without it (a98337d), 50,000 idle reservations take 0.42 core rather than 1.02, and the socket dropped 976 packets rather than 724,000.
- **Punching in a crowd.** When 500 devices behind a carrier's NAT paid at once on four cores, 69–71% were answered. Each was also trying three times to punch a path to each voter.
  With punching put off while the allowance is raised (058cf75), all were, in two alternate runs, and 91% in a third. So four shared cores are about the limit.
