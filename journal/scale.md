# Tallyfield's size: what was measured, and what breaks

All runs here used 8-core AMD EPYC virtual machines with 32 GB, with 40 ms from devices to relays and 20 ms from relays to servers. Their traffic went through tunnels
that use the same cores, and forbidding direct paths stood in for NAT. Each figure is from one run. No run found a wrong ledger.

## tallyfield

| Scale | Commit | Machines | Busy p99: steady, double, relay's death, storm | Cold p99, steady | Relays' and servers' CPU a payment | Replicas unreadable at the audit |
|---|---|---|---|---|---|---|
| 0.15 | before fea9ff0 | 20 | 159, 346, 883, 902 ms | 328 ms | 12 and 19 ms | None, with a looser audit |
| 0.2 | 1bcfe47 | 13 | 432, 329, 867, 262 ms | 464 ms | 3 and 10 ms | 1,036 |
| 0.1 | e212170 and 135acd7 | 13 | 109 ms; steady only | 222 ms | 3 and 10 ms | None |
| 0.15 | 16590f6 | 11 | 123, 182, 777, 189 ms | 244 ms | 3 and 9 ms | 26 |
| 0.35 | 16590f6 | 31 | 120, 138, 163, 188 ms | 243 ms | 4 and 10 ms | 1 |
| 1 | d73b297 | 36 | 189 ms, then [a collapse](crowds.md#at-full-size) | 399 ms | 3 and 7 ms | None |

No payment went unanswered in any but the last. A relay's death shows most where it is one of three or four. The fall in processor time is [fewer messages](waking.md) and [one connection for a waking device](overload.md).

**The second row got worse as it got cheaper.** Its median was at the floor, so something stalled. We suspected the machines' disks. A temporary build logged late timers and slow syncs in every process,
beside each slow payment. No sync was slow, and the bursts of slow payments came with the relays' garbage collections, on the one or two threads to which a relay had just learned to keep.
Collecting on all threads took the same run from 235 ms to 109.

### The full size at first did not get as far as its payments

Before the load, the lab brings every replica up to date: each process has 48 devices at a time wake and make a fresh read, as fast as they are answered. One read that fails three times ends the run.

| Scale | Commit | Machines | Servers, relays | Joining took | At once | Then, within about 20 s |
|---|---|---|---|---|---|---|
| 1 | e378f97 | 32 | 18, 12 | 671 s | 11,000 | Failed: no voter could lead |
| 1 | 16590f6 | 39 | 30, 12 | 492 s | 11,000 | Failed: on one device machine 1,119 tries found no leader, 187 no majority, and 20 a copy unfinished |
| 0.6 | 16590f6 | 39 | 30, 12 | 269 s | 6,900 | Failed: on one device machine 208 tries found a copy unfinished, and 29 no leader |
| 0.35 | 16590f6 | 31 | 12, 6 | 150 s | 4,400 | Passed |
| 0.1, on one 32-core machine | 619a215 | 1 | 4, 3 | 123–156 s | 1,100 | Failed three times in three: a copy unfinished |

At full size that asks for some 30,000 wakings a second, by arithmetic, where the peak load has 2,000. Slowing the step would have given figures, but a crowd that waits its turn should be served, so the step stands and the product is at fault.
[crowds.md](crowds.md) has the causes, of which we had guessed one in four, and their cures.

### What the first runs changed

- **Calls to sleeping devices.** A feed went on to a device that had suspended, and each message began a search of the relays. Ending the subscription on suspending (1a7e98d) took the servers
  from 3.2 cores to 1.3 at a scale of 0.01 on one busy machine.
- **A probe in a busy strand.** Members who paid less than once a second always probed first. Letting a new commit in the feed count as a sign of the quorum (41968e5) took the busy p99 from 221 to 159 ms.
  The first version took a survivor's backlog for a new commit, which `faults` caught as a breach of `no_quorum`. Sources now mark what is news.
- **Joining in a herd.** 1,800 joins at once overran the servers' allowance for strangers, and nearly all failed with `no_quorum`. The lab paced its joins for a while, which a review called a looser test. See [large rosters](large-rosters.md) for the cure.
- **The audit's patience.** In the first run, 30 replicas were still waiting for a donor after the audit's 50 s of retries, and counted as violations. Donors may send a receiver away for a minute, so the audit
  was made to wait up to four minutes while a replica says `catching_up`. In the second run the slowest took 44 s. An independent review called that a looser test, so the first limit is back.

## The first rehome

30,407 devices on 12 relays, 15,307 of them on the one that goes silent, on 20 machines.

| Load | Slowest device (30 s) | Largest share (1.25) | Busy strand resumes (3 s) | Survivor's cores (2) | Violations |
|---|---|---|---|---|---|
| 900 payments/s | 22.4 s | 1.10 | 4.5 s | 3.4 | none |
| 6,000 payments/s | | | | | 201 |

At 6,000 a second, with every member of every strand online, these machines were too few. Only 4% were answered even before the fault, and the devices' redials then rose to 2.2 Gbit/s. That is the same
collapse as the storm's: overload causes work. [overload.md](overload.md) goes on from here, and [storm.md](storm.md) has the storm.

## At ten times the size

These are extrapolated from the run at full size.

1. **Relays.** Every device needs every entry, so a payment is 24 kB and 3 ms at the relays. 60,000 a second need 12 Gbit/s and 190 cores, and [one relay](relay-death.md#the-stricter-runs) carries about 1,500:
   over 100 volunteers' relays with a margin, not 12. Direct paths, which these runs forbid, would take part of it.
2. **Servers at every relay.** A server keeps a reservation and its records at all of a strand's relays, so strands would have to list different ones.
3. **A relay that is overloaded** drops packets, and its devices then load the others. That already happens at this size.
4. **Catch-up's queue** is in order of arrival, but 5,000 gigabytes through three servers' uplinks take days.
5. **Large rosters.** Every member that is online applies every join: see [large rosters](large-rosters.md).

One strand's ceiling is not on this list: it is many times the busiest strand's 400 a second.
