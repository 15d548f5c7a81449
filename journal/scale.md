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

## storm

Its history is in [storm.md](storm.md).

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
4. **Catch-up's queue.** Seats go to whoever comes when one is free, so in a crowd no phone's wait is bounded. Relayed phones share storage's uplinks, however many peers are up to date.
5. **Large rosters.** Every member that is online applies every join: see [large rosters](large-rosters.md).

One strand's ceiling is not on this list: it is many times the busiest strand's 400 a second.
