# The slowest payments at full size

**The problem.** At 6,000 payments a second all were answered, but the p99 was over 500 ms against targets of 125 and 200. Twice the load lost a tenth, and four times collapsed.
**Decision:** cut what the servers send besides payments, and their garbage collections. The targets are still missed, and the bounds are below.

## Where the time went

At three tenths of the size, a temporary build logged each probe, payment and Raft message of a quarter of the strands as it left one node and reached the next. It also logged slow syncs, late timers and collections.
A separate program timed bare UDP echoes between the same machines.

| One hop's time over its least, in ms | Median | p99 |
|---|--:|--:|
| At first, outside a server's collection | 4.2 | 56 |
| At first, during one | 7.6 | 148 |
| With [less feed and catch-up](feed.md#one-leap-for-all-and-writers-that-fetch-nothing), outside one | 2.3 | 16 |
| The same, during one | 3.1 | 25 |

The servers' own steps were never the tail: from a payment's arrival to its proposal took 0.8 ms at the median and 7 at the p99. A cold payment makes six hops.

- **Bytes delay everything,** because these machines' traffic passes through a tunnel on the same cores. A bare echo of 20 ms had a p99 of 28 at 35 kB a payment, and 35 to 45 at 60 kB.
- **A collection took 170 to 300 ms, every 2.5 s.** We expected the socket's goroutine to be held up helping the collector. An execution trace showed none of that. Idle workers took every core, and the kernel then put lock holders aside.
  A busy host now [collects far less often](servers-cost.md), and the lab gives each process its share of the cores. The share alone gained nothing in one run.
- **Closing laptops are not the tail,** as we had guessed. At 0.03 of the size the cold p99 was 236, 200 and 226 ms with them, and 208, 219 and 191 without.

## Runs

There were 288 cores: 12 machines of 3 or 4 for relays, 12 of 8 for 24 servers, and 19 of 8 for devices. Each run formed a new network, with 20 s phases, a largest strand of 300 MB, and returning phones 20 MB behind.

| Answered; busy p99; cold p99, in ms | Seed 51, a473afb | 52, c11603a | 53, c11603a | 54, c11603a |
|---|---|---|---|---|
| 6,000 a second | 100%; 213; 326 | 100%; 278; 395 | 100%; 249; 384 | 99.18%; 1,072; 3,051 |
| A herd wakes | 100%; 236; 344 | 100%; 280; 475 | 100%; 240; 388 | 100%; 245; 366 |
| A relay dies | 100%; 368; 388 | 100%; 500; 630 | 100%; 472; 487 | 99.99%; 383; 431 |
| A relay crawls | 100%; 236; 619 | 99.91%; 333; 902 | 99.98%; 258; 1,129 | 99.99%; 271; 856 |
| A server dies | 100%; 246; 432 | 100%; 259; 463 | 100%; 386; 480 | 100%; 294; 507 |
| The storm | 99.93%; 345; 488 | 99.95%; 348; 491 | 99.78%; 471; 660 | 99.81%; 656; 549 |
| 12,000 a second: answered | 99.80% | 99.28% | 98.57% | 97.62% |
| 24,000: answered; goodput | 76%; 15,627 | 74%; 14,603 | 75%; 15,623 | 68%; 14,075 |
| 60,000 | 20%; 6,170 | | | |
| Violations | No audit | 1: a device was still copying | None | 2,726 reads before the load |

In seed 54 the host withheld 40 to 60% of three storage machines' time, at its worst, between the levelling and the first phase's end. The reads that we saw failed with "2 of 3 storage members answered, but none of them can lead". Only the first 200 were described.
In seed 51 a machine of devices was lost after the last phase, probably for want of memory. So the later runs leave that phase out, and give each process of devices a `GOMEMLIMIT` of 1,800 MiB. That may be why their tails are longer.
Two earlier runs, with 30 and 24 servers and fewer phases, had clean audits, cold p99s of 298 and 322 ms, and 99.5% and 99.7% answered at 12,000.

A third was stopped. The host withheld 64% of one storage machine's time, and 7% of all payments were refused at the usual load. **A server that crawls keeps the lead** in its strands, though their other voters are idle.
Counting a crowded node as distant would move its busy strands after 30 s. That was not built. A leader can't tell that it is slow from that it is overloaded, since an idle voter runs no SQL to compare with. Under a true overload the lead would go round the voters, with a pause each time, and take the load to their other strands. It needs a measure of each server's speed, or a pause that grows between handovers, and a run at full size.

## What bounds it

- **The busy p99 of 125 ms.** Over 1% of those payments need a probe, and so have a floor of 160: mostly a phone's second payment within the 3 s for which it stays awake. At 0.03 of the size that p99 is 166 to 174 ms, over a median of 106.
  Sending news to a phone that has just paid would cure it, for five more packets a waking. Without probes, we estimate from the echoes that these machines' network alone would give about 118.
- **12,000 a second.** Every miss is a refusal as `overloaded`. They fall hardest on busy strands, and in one run came mostly in the first seconds. With 30 servers on 80 cores their machines were then 70 to 80% busy. We did not find which queue refuses.
- **24,000.** The servers' machines run out of cores at about 16,000: 3 ms a payment in the processes, and over half as much again in the kernel and the tunnels.
- **60,000.** A crowd that is turned away still probes, 100,000 times a second, and the relays then drop payments too. Goodput falls to about half of what is nearly all answered.
- **Recovery** is judged by a p99 within 1.5 times the calm one. After a server's death each idle strand's first payment waits for an election, for as long as there are such strands.

## A relay's death

`rehome --others 60000` at a473afb, on 180 cores whose storage machines lost up to a quarter of their time to the host. No run had a violation or lost a membership.

| | Seed 61 | 62 | 63 |
|---|---|---|---|
| Silent: slowest device; busy strand; answered | 17.1 s; 0.74 s; 100% | 19.1; **1.49**; 99.98% | 18.4; 0.87; **99.73%** |
| Killed | 17.5; **1.12**; 99.99% | **20.8; 1.37; 99.19%** | **20.5**; 0.89; 99.95% |

One run on the 288 cores, twenty minutes of commits earlier, gave 16.4 s, 0.59 s and 100%. We have not shown whether the machines or those commits make the difference.
