# Tallyfield on 24 cores of hosts

## One machine: the disk was the lab's

**The problem.** At 81810f18 a tenth of Tallyfield on 32 idle cores had a p99 of 0.7 to 5 s, and often did better at four times the load. The load average was 120 to 600.

We ran `tallyfield --seed 901 --scale 0.1 --relays 3 --phases steady,x4 --phase 20s --largest-mb 50` once for each row, on 32 quiet cores. A program beside it synced one byte ten times a second, and counted the threads that waited for the disk.
Every payment was answered, and every audit was clean.

| Build | Folders | Steady p99: all; busy; cold | At four times the load | Most threads waiting for the disk; longest sync | Steady: hosts' ms; devices' ms; relays' kB |
|---|---|---|---|---|---|
| 81810f18 | On one disk | 418; 403; 478 ms | 729; 744; 728 | 418; 215 ms | 5.4; 14.5; 23 |
| 565d8147 | On one disk | 344; 301; 380 | 242; 184; 332 | 124; 51 | 3.9; 11.9; 14 |
| 81810f18 | In memory | 187; 165; 365 | 197; 171; 371 | 0; 0 | 4.2; 9.0; 31 |
| 565d8147 | In memory | 190; 168; 270 | 197; 175; 304 | 0; 0 | 3.5; 7.6; 19 |

While the strands formed on the disk, 1,300 threads waited for it, a sync took 70 to 110 ms, and half of all processor time was the kernel's. So the load average counted waiting threads, and not work.
We didn't see the earlier p99s of seconds again, so that they had the same cause is an inference: they came with load averages of up to 864, against 127 here.

**The decision.** Each real device has a disk to itself. So on one machine the devices' folders are now in memory, and the servers keep the disk. Each phase also reports its `strain`: late timers, slow syncs, stolen time and dropped packets, for each role.

## The question for many machines

A tenth of the size has a tenth of the strands, sessions and payments on each of three hosts, and 110,000 real devices need 250 GB. So one machine can't say:
do twelve hosts of two cores, with 6,250 strands each, answer 6,000 payments a second within the targets, and through each failure? If not, what runs out first?
The smallest cluster has 44 machines: a host or relay on each of 24, with spare cores for the tunnels that carry its packets, and 20 of 8 cores and 32 GB for the devices.

## What the cluster showed

Each host was confined to two cores of a four-core machine, and each relay to one of three. The delays were broadband's. The largest strand held 2 GB, phases lasted 20 s, and the audit read every host and 5% of the devices.
One network served every run, so all but the first began as after a crash of every node. Forming it took 448 s, at about 1,000 joins a second. Its strands all had one schema.

**These machines were poor.** Their hypervisors withheld 10 to 40% of the worst host's time, and 50 to 70% of the worst device machine's. A host was full when its process had 1.4 to 1.5 cores. So the runs say much about collapse, and little about the p99.
Each column is one run, and each build also has whatever else had changed meanwhile.

| Answered; p99 | 1: at first | 2: and the mesh mended | 3: and the loop | 4: and the door |
|---|---|---|---|---|
| 2,000 a second | | 100%; 323 ms | | |
| 3,000; 4,000; 5,000 | | 99.99%; 99.4%; 97.9% | | |
| 6,000 | **3%**, within 30 s | 96.3%, for 20 s | 93.2% | 100%; 2.2 s |
| A herd wakes | | | 96.8% | 99.97%; 1.8 s |
| A relay dies | | | 64.8% | 92.5% |
| A relay crawls | | | **3.7%** | 99.1%; 5.0 s |
| A host dies | | | **0.1%** | 99.8%; 4.2 s |
| A host crawls | | | **0.03%** | 99.9%; 0.8 s |
| 5,000 phones return, 100 MB behind or more | | | **0.05%** | 97.8% |
| 12,000: goodput | | | **0** | 4,241 a second |
| Of 432,664 reads before the load: failed tries; failed three times | 28,344; 2,129 | 39,378; 407 | 5,210; 69 | 58,359; 3,137 |

In the last run a payment cost the hosts 2.35 ms, the devices 7.8 ms, and the relays 12.5 kB. The hosts' profile is flat: SQL is 5%, and system calls 10 to 20%.

**The audits.** Run 1 was stopped. The other three each read 91,330 replicas and found no wrong ledger, even after three minutes of collapse. Every violation was one of those reads before the load, when 11,500 devices ask at once and hosts serve 6,500 a second.
Nearly all ended in `no_quorum`, and a few in `catching_up`. In runs 2 to 4 each needs a handshake, and the hosts' queues for those refused 3,000 to 22,000 calls a second. **A device can't tell a voter that is too busy to answer from one that is away.** That is still so.

### Two voters sought a sleeper for ever

With no payments at all, the hosts took 27,000 new routes a second. A voter that can't find a third asks its fellow to forward a probe. The fellow then has a message for the absent one, can't find it either, and asks the first. Each of 2,500 shut laptops kept such a pair busy.
Now only a device's own messages make it ask a fellow. With three nodes on the virtual clock, that took 230 routes a minute to none.

### Walks over every peer

A host had sessions with tens of thousands of devices. Each look at its metrics walked them all twice under the network's lock, for about 190 ms each, and the sweep of idle sessions walked them too. The socket overflowed meanwhile.
The hosts took their own overflows for lossy UDP, and moved to TCP. Walks now let go of the lock after 256 peers, and loss counts for nothing while the kernel reports overflows. The second change came with run 4, and has no figure or test of its own.
Finding one strand's receivers among all of a donor's took 8% of a host's time, and is now a lookup.

### A goroutine for every task

The loop took any step of over 2 ms for a hung disk, and gave each waiting task a goroutine. But on a busy host the step had only waited for a lock. Those goroutines stayed for as long as the loop had work, and profiles showed 270 to 1,400 of them, mostly in line for locks that the socket's reader also needs.
Now that happens only if no detached step has ended for 20 ms, and a runner that isn't needed leaves. On the virtual clock, the line for a lock fell from 999 to under 200. Between runs 2 and 3, the failed tries fell to an eighth.
Our first form waited 40 ms and three steps. That broke the promise that a hung disk holds others up for 20 ms, so we dropped it.

### The collapse, and the door

In run 3 a relay died and came back, and the network never recovered. Probes rose from two for each payment to ten. The hosts answered them all, in turn with everything else, and each step of a commit waited behind them. Nothing bounded that queue by time, and the leader's intake refuses only once the probe has had its turn.

| Option | Why not, or why |
|---|---|
| Classes of tasks in the loop | A strand's one inbox holds both its probes and its appends. Not built |
| Drop probes whenever the loop is behind | A device asks again only after 1.5 s, so each short stall would be in the tail. Not built |
| **Probes wait outside the loop while it is 10 ms behind, and of a standing line the newest go first** | Run 4. In a model on the virtual clock at twice its capacity, goodput rose from 7% of capacity to over 80% |

Run 4 also bounds a node's lookups, of which a collapsed host had 2,500 under way, and has fewer [moves of the lead](slow-leaders.md). So its gain is not the door's alone.

**The door made the crowd of readers worse:** 3,137 failed, against 69. They wait for their answers, so serving the newest first only starves the rest. Readers now have a line of their own, in order. That has not been run at full size.

### What is left, in the order that we would take it

1. The hosts have no slack: 6,000 payments take 14 of the 17 or so cores that they really got. Repeat the run on machines that aren't shared before tuning anything.
2. A busy voter should say so, cheaply, from the door and from the queue of handshakes. Silence costs retries and lookups, and ends in a `no_quorum` that misleads.
3. A relay's death costs more than a host's. Within 15 s the online devices subscribe and fetch again, and the hosts send twice as much.
4. Leads still move 30 to 80 times a second with no fault.
5. Strands with a laptop had a cold p99 of 1,028 ms in run 2, and the others 291.
6. A host is resident at 4 GB, of which about 1 GB is alive, and over a third of that is sessions.

## The second question for many machines

Readers got their own line at the door after the last run, and strands got schemas of their own. Only the full size has 11,500 readers at once on hosts that are short of processor time.
Is the audit now clean, and what are the final code's figures with three seeds, and on 48 cores? The cluster is the same 44 machines.

### The answer

The audits are still not clean, and no row of the targets is met. The build was 9871894e, and each host's machine had five cores. Forming took 260 s, with the delays on. There was no time for a third seed, or for ten times the load.
The command was `tallyfield --phase 20s --rest 10s --audit-share 0.05 --behind-mb 10`. The hypervisors withheld up to half of the worst host's time. Seed 421 formed the network, and 424 and 422 then opened it as after a crash.

| Answered; p99 | 24 cores, seed 421 | 24 cores, seed 422 | 48 cores, seed 424 |
|---|---|---|---|
| 6,000 a second | 99.43%; 3.7 s | 100%; 481 ms | 100%; 334 ms |
| Its busy p99; cold p99 | 5,000; 3,328 | 216; 581 | 190; 382 |
| Its cost to hosts; devices; relays | 2.15 ms; 7.0 ms; 17.7 kB | 2.18; 6.9; 14.7 | 2.46; 6.6; 12.3 |
| A herd wakes | 99.54%; 3.9 s | 100%; 776 ms | |
| A relay dies | 98.2% | 92.0% | |
| A relay crawls | 100%; 420 ms | 99.19%; 4.6 s | |
| A host dies | 99.98%; 984 ms | 99.98%; 3.1 s | |
| A host crawls | 99.98%; 1.6 s | 97.5% | |
| 5,000 phones return; until each can pay | 98.0%; 1.2 s | 87.5%; over 40 s | |
| 12,000 a second | | | 100%; 1.4 s, at 1.67 ms of the hosts |
| 24,000 a second | | | 37.7%, and a goodput of 5,282 |
| Reads before the load: failed tries; failed three times | 14,099; 86 | 10,842; 144 | 11,555; 53 |

**The audits.** Each read over 91,000 replicas, and found no wrong ledger. All 283 violations were refused reads before the load: 248 with `no_quorum`, and 35 with `catching_up`.
We had blamed the queue of handshakes, but that is not needed. With seed 421 the sessions existed, and in the 20 s that we examined no call was refused. The hosts dropped 7,000 to 11,000 messages a second instead, and the commonest errors named the same two leaders of twelve.
That counter covers the door and the inboxes, so that they were probes at the door is an inference. Each reader starts when another ends, so the crowd gathers at the slowest hosts. Those drop probes in silence, and a device takes that for absence.
A line of their own cut the failed reads from 3,137 to 144 at worst, on other machines. The cure is still for a busy voter to say so, which is not built.

**That line has a fault of its own.** It keeps its order until its first has waited a whole search, which is just when the reader gives up. On the virtual clock, a host that can serve 1,000 probes a second and is offered 1,500 served 968, and none in time.
With the newest going first after half a search, all 969 were in time. A host four times as fast was unaffected, since its line fills first. So this need not be what the cluster met, and the change has not run there.

**Copies seem to make the tail.** With seed 421, the steady phase carried 7.8 kB of catching up for each payment, and its misses were all `overloaded`. The phase with a crawling relay carried 2.3 kB, and had a ninth of the p99.
After a relay's death the relays' bulk rose from 29 to over 140 MB a second, and their sockets overflowed. Copies yield to a full link, and we suspect that they don't yield enough to a full processor. No experiment has isolated this.

**At 24,000 a second** the hosts used only 23 of their 48 cores, but dropped about 100,000 messages a second. The relays had 10 of their 12 cores in use and shed live packets, and the devices' timers ran up to 3.9 s late. So that row shows the limits of the relays and the lab too.

**Small savings that the earlier profiles show, and that were not made.** Comparing voters takes 6% of a host, over half of it in summing losses again for each verdict. Ranking a peer's relays at each review of a circuit takes 4% while a relay is dead.

## The third question for many machines

Busy voters [now say so](busy-voters.md). Only the full size has the crowd that was refused: is the audit clean, and what are the final code's figures?
And are copies what makes a relay's death so costly? That phase wakes devices that are up to 2 GB behind, on links with no caps. With f5f873c7, which is reverted, long copies rest while a host's loop is behind. A second run on the same network tries that.
The cluster is the same, with 18 machines for the devices.

### The third answer

The audit is still not clean, no row of the targets is met, and most figures are worse than on the last cluster. Three runs shared one network on 42 machines, whose hosts' machines had four cores, where they had had five.
The first formed it, in 347 s, and the others opened it as after a crash. The third is a control, with a program that was built at about 8946a050 for another experiment, and whose exact source wasn't recorded. It was ended before its audit.

| Answered; p99 | d7cdf7ea, seed 441 | With f5f873c7, seed 442 | The control, seed 442 |
|---|---|---|---|
| Reads before the load: failed tries; failed three times | 10,555; 292 | 10,237; 140 | 27,949; 889 |
| The most withheld from a host in the warm-up | 32% | 53% | 26% |
| 6,000 a second | 98.5%; 5.7 s | 74.8% | 98.5%; 5.0 s |
| Its goodput; median | 86%; 228 ms | 57%; 451 | 96%; 186 |
| Its cost to hosts; devices; relays | 2.40 ms; 7.5 ms; 15.2 kB | 3.16; 12.2; 19.8 | 2.27; 7.4; 11.9 |
| A herd wakes | 97.4% | 88.2% | |
| A relay dies; what the hosts sent | 74.9%; 1,224 Mbit/s | 75.3%; 966 | 88.1%; 928 |
| A relay crawls | 98.4% | | |
| A host dies | All but one; 2.2 s | 80.4% | |
| A host crawls | 95.8% | | |
| 5,000 phones return; until each can pay | 64.6%; over 40 s | | |

**The audits** each read over 91,000 replicas, and found no wrong ledger. Every violation was a read before the load. In the first run 286 of 292 were still `no_quorum`, and only a fifth of all failed tries were `overloaded`.
**We had put the cure in the wrong place.** The kernels of two hosts dropped 255,000 and 124,000 packets at their sockets, and no other over 10,000. On the device machine that we examined, 70% of the failures were in the strands that those two had founded.
So the crowd overflows the one reader of a host's socket, before any door can answer. The busiest host had under two of its four cores in use. Reading must be cheaper than the crowd's resends, or shed before it takes the network's lock.

**The control answered more payments than either new build.** With one run each, and such uneven machines, that is not proof, but there are two suspects.

- After the restart, the second run's hosts turned away up to 14,000 calls a second, and the control's none. Since 2ca1b4d3 a host answers four calls in each turn of its loop, which may be far too few where turns are long. Letting handshakes have a share of the time would not have that fault.
- In the first run's steady phase the lead moved 40 to 120 times a second, and in the control's under 7. But only the first had just formed, with every lead still at its founder.

**Resting copies showed no gain,** so f5f873c7 stays reverted. That run was already overloaded before its relay died, so it says little. The phases with the most copying are still the worst: 22 kB for each payment as a relay died, and 36 as the phones returned.

Next, on machines that aren't shared: alternate d7cdf7ea with and without 2ca1b4d3, and profile a host's reader under the crowd. The cluster cost 99 core-hours.
