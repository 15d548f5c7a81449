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

## On datagrams

The same network, after [the transport was replaced](circuits.md), on 47 machines with 286 cores. Each relay had one core. One formed network was kept for every run, with 20 s phases, a largest strand of 300 MB, and returning phones 20 MB behind.
The last three runs are at 9bf5faf.

| Answered, and p99 in ms | Seed 31 | Seed 32 | Seed 33 |
|---|---|---|---|
| 6,000 a second | 100%, 438 | 100%, 547 | 100%, 482 |
| A herd wakes | 100%, 410 | 100%, 470 | 100%, 406 |
| A relay dies | 100%, 636 | 99.94%, 678 | 99.97%, 699 |
| A relay crawls | 100%, 543 | 100%, 561 | 100%, 574 |
| A server dies | 79.6%, 6,667 | 99.99%, 528 | 100%, 443 |
| The storm | 97.3%, 5,000 | 99.99%, 635 | 99.99%, 642 |
| 12,000 a second | 92.2% | 89.3% | 33.4% |
| 24,000 a second | 15.5% | 15.6% | 11.5% |
| Violations | 6 | 123 | No audit |

During seed 33 the devices' machines filled their disks with what all the runs had committed. Its first `disk_full` came in the server's death, and we stopped its audit after six minutes.

**It no longer stays down.** At ae54dc6 the network collapsed at its peak. Now twice the peak is mostly answered, while the disks have room. Four times still collapses it: the phones' machines run out of cores, with 5,500 devices each.

**One server's death tipped it over once.** In seed 31, ten seconds after the server fell silent, the relays were dropping 78,000 frames in 10 s, and the servers stalled on 8,700 sessions where 100 is usual.
Probes rose sixfold, and feed subscriptions sevenfold. It recovered by itself after about 45 s, under the storm. The relays' processes used 0.7 of their core, but their three-core machines also carry the tunnels, were near 100% at times,
and had lost 3 to 9% of their time to the host. We did not find the trigger, and so can't say that the machines are to blame.

**Why the p99 is three to five times its target.** The busy median is 127 to 134 ms, over a floor of 100. Relays carry 40 to 60 kB a payment where the target is 14, and over half of that is sleeping phones catching up.
A kept network makes this worse with each run, since every sleeper is further behind. We tried [leaps](feed.md), which cut messages from 25 to 11 a payment, and putting off a paying phone's feed.
Neither changed the bytes much: payments are mostly random ids, and 45 deliveries of one are 12 kB before anything else. Only devices that stay behind for good could reach 14 kB.

**Restarting everything at once is slow.** Levelling took 43 to 89 s, and 1 to 1,019 of 432,664 reads failed three times, nearly all of those that we saw on a copy that was still under way.
The lab prints only a run's first 20 violations, so ten of seed 32's 123 were never seen. All that were seen are failures to answer, and none is a wrong ledger.

**A relay's death is solved.** With 15,300 to 15,600 of 75,407 devices on the relay, all could commit again in 16.4, 16.6 and 16.5 s, at f90e2cd. No payment went unanswered, and the survivors used a third of a core.

[performance.md](../docs/performance.md#at-ten-million-members) has what would break in a far larger network.
[full-size-tail.md](full-size-tail.md) goes on from here.
