# Tallyfield's size: what was measured, and what breaks

All runs here used 8-core AMD EPYC virtual machines with 32 GB, with 40 ms from devices to relays and 20 ms from relays to servers. Their traffic went through tunnels
that use the same cores, and forbidding direct paths stood in for NAT. Each figure is from one run. At most 32 machines were to be had, and the whole of Tallyfield needs about 130,
so **`tallyfield` has run at 0.15 of its size and no more.** `storm` and `rehome` ran with their full numbers of devices. No run of any of them found a wrong ledger.

## tallyfield at 0.15

`tallyfield --scale 0.15 --phase 30s --relays 4 --servers 12 --behind-mb 20 --phone-strands 4` on 20 machines: 16,500 devices, 3,750 strands, 900 payments a second, 225 on the busiest strand.
66,861 replicas were audited.

| Phase | Answered a second | Missed | Busy p99 (target 125 ms) | Cold p99 (target 600 ms) |
|---|---|---|---|---|
| Steady | 895 | none | 159 ms | 328 ms |
| Double | 1,802 | none | 346 ms | 532 ms |
| One relay of four goes silent | 908 | none | 883 ms | 558 ms |
| 750 phones return, uncapped | 896 | none | 902 ms | 726 ms |

| Role, when steady | Cores | Memory | Sent | Extrapolated to the full size |
|---|---|---|---|---|
| A relay (about 225 payments/s) | 2.8 | 0.8 GB | 80 Mbit/s | 6 cores and 180 Mbit/s for each of 12 |
| A server (940 strands) | 1.4 | 0.6 GB | 22 Mbit/s | 3.8 cores and 58 Mbit/s for each of 30 |
| A device (in 3.7 strands) | 0.0018 | 2.3 MB | 3.5 kbit/s | 200 cores and 260 GB to run them all |

So a payment costs the servers 19 ms of CPU and 36 kB, though SQLite takes 30 µs and a payment's delta is 350 bytes. The profiles are flat, and mostly QUIC, handshakes and the scheduler.
The work is in feeding every online member, and in waking: a device that wakes probes all three voters of every one of its strands.

What the runs changed:

- **Calls to sleeping devices.** A feed went on to a device that had suspended, and each message began a search of the relays. Ending the subscription on suspending (1a7e98d) took the servers
  from 3.2 cores to 1.3 at a scale of 0.01 on one busy machine.
- **A probe in a busy strand.** Members who paid less than once a second always probed first. Letting a new commit in the feed count as a sign of the quorum (41968e5) took the busy p99 from 221 to 159 ms.
  The first version took a survivor's backlog for a new commit, which `faults` caught as a breach of `no_quorum`. Sources now mark what is news.
- **Joining in a herd.** 1,800 joins at once overran the servers' allowance for strangers, and nearly all failed with `no_quorum`. The allowance was raised, and the lab paces its joins. See [large rosters](large-rosters.md) for the cure.
- **The audit's patience.** In the first run, 30 replicas were still waiting for a donor after the audit's 50 s of retries, and counted as violations. Donors may send a receiver away for a minute, so the audit
  was made to wait up to four minutes while a replica says `catching_up`. In the second run the slowest took 44 s. An independent review called that a looser test, so the first limit is back, and a large run may fail it until donors serve faster.

## storm misses its targets

5,000 phones in ten strands, 50 queued payments each, all back in the same instant. Three relays and three servers were capped at 100 Mbit/s each way. The busy strands had 20 members each, not 40, and 733 payments a second in all.

| Version | Behind, window | Busy payments answered (99%) | Outboxes settled (60 s) | Phones whose first payment failed | Spare used (80%) |
|---|---|---|---|---|---|
| At first | 1 GB, 180 s | 56% | 119 s | 4,989 | 37% |
| Probes and resends slow down with the path (617c261) | 50 MB, 60 s | 76% | 45 s | 4,776 | 24% |
| And queued writes compressed (806a22d, since removed) | 50 MB, 60 s | 77% | 31 s | 4,681 | 23% |
| And the mesh more patient with slow peers | 50 MB, 60 s | 81% | 50 s | 4,576 | 25% |

The first row's window is longer, so its 56% means about 80 s of lost service, against 11 s in the last. There the busy p99 went from 108 ms to 5 s for twenty seconds, and then stayed between 0.4 and 1.3 s.
No phone finished. A phone's first payment is tried once, and mostly ended in `no_quorum`; the queued ones all settled. The code as it stands is the last row without compression, which has not been run at this size.

We guessed that resent outboxes filled the relays, since the devices sent 50 times the size of their queued writes. Damping them shortened the outage, but the devices still sent over 200 Mbit/s, and compressing the writes
hardly changed that, so the guess was at best half right. In the last run's profile about half of a server's CPU is handshakes, as caller and as callee. The likelier cause is that a full queue looks like a dead path,
so both ends call again. Phones also answer calls, perhaps from their member's other phones, which are as far behind.

A tenth of the storm collapses in the same way on one machine, in 90 s and with about four cores:

```sh
strandlab storm --relays 3 --phones 500 --phone-strands 4 --cap-mbit 10 --members 10 --busy-strands 2 --rate 20 --calm 5s --window 30s --behind-mb 5
```

We tried three remedies on it, at a load average of 215 to 310 on 32 cores. These are the shares of busy payments answered, and only runs that were side by side can be compared.

| Change | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| None | 72% | 34% | 34% |
| A server leaves a stalled session for the device to replace | 81% | 45% | 33% |
| That, and a capped relay paces its new connections (both in 9fd119c) | 90%, run later | | 51% |
| The first, and no pages from a member's own devices | 90%, run later | | |

None ended the collapse, and the noise is as large as the gains, so none was kept. Pacing is the most promising, but as built it would let strangers use up the allowance.
Two suspects remain. A relay's handshakes bypass its shaper, so its one connection to a server loses packets among thousands of new ones. And a phone whose member has other devices compares
digests without waiting for a seat, and then calls each of them. These phones have about 12 fellows each, where Tallyfield's have two.

## rehome

30,407 devices on 12 relays, 15,307 of them on the one that goes silent, on 20 machines.

| Load | Slowest device (30 s) | Largest share (1.25) | Busy strand resumes (3 s) | Survivor's cores (2) | Violations |
|---|---|---|---|---|---|
| 900 payments/s | 22.4 s | 1.10 | 4.5 s | 3.4 | none |
| 6,000 payments/s | | | | | 201 |

At 6,000 a second, with every member of every strand online, these machines were too few. Only 4% were answered even before the fault, and the devices' redials then rose to 2.2 Gbit/s. That is the same
collapse as the storm's: overload causes work. The mesh and the courier have been damped since, but this run has not been repeated. On one machine at a load average of 250, 3,156 devices still fell to 18% answered after the fault.

## At ten times the size

1. **Overload feeds itself**, as above. It is the first thing to break at any size at which a relay's link or cores fill up.
2. **Relays.** At 12 ms of CPU a payment, 60,000 a second need 740 cores and 21 Gbit/s: some 180 relays, not 12. Strands would have to list different relays, since a server publishes at all of a strand's.
3. **Waking.** Its cost grows with a device's strands, not with its payments. One call to each server, and none for strands that nobody is looking at, would remove much of it.
4. **Catch-up's queue.** A donor seats four receivers however idle its link, and keeps a seat for 5 s after its holder has gone to sleep. Twelve uncapped servers gave 25 Mbit/s each.
5. **Large rosters.** Every member that is online applies every join: see [large rosters](large-rosters.md).

One strand's ceiling is not on this list: it is many times the busiest strand's 400 a second.
