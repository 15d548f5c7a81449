# Payday: a million members

## The question for many machines

One machine forms about 250 members a second, and holds a fiftieth of Payday. There each host has a tenth of its strands and of its payments, and no relay is near its cap. So one machine can't say:
do hosts of one core, each with 10,000 strands and 240,000 devices that wake with no session, answer 2,500 payments a second through relays of 16 Mbit/s? If not, what runs out first?
The smallest cluster has 37 machines: a host or relay on each of 27, and 10 of 8 cores for the devices, which need them mostly to join.

## The whole size did not form

The cluster joined 1,500 to 1,700 members a second, and broke off at 17,400 strands: a host with over half its time withheld couldn't reach the leaders for its invitations. A try at a third of the size was given up, for starved hosts too. **So the question is still open.**
Forming should carry on where it broke off, before anyone tries again.

## A twelfth of it

`--scale 0.08 --load 1.25 --cap-mbit 0`, in one run: 96,000 devices, three relays with no caps, and three hosts of one core. Each host had 4,008 strands, and a vote in 250 payments a second, which is half its share of the peak. The audit of 13,694 replicas was clean.

| | Answered | p50 | p99 | Relays' kB for a payment |
|---|--:|--:|--:|--:|
| One host had a phone's link, by our mistake | | | 755 | 9.3 |
| Calm | 100% | 277 | 428 | 8.4 |
| A host and a relay are dead | 100% | | 747 | 11.6 |

- The calm row is the phase `x2`, which the lab then played at the plain rate. That is mended, but the peak has not been run.
- A payment took 6.5 ms of hosts' time, which makes 16 cores at the peak. Handshakes were 17% of it, the collector 19%, and outlines 5%. Each host held 4.7 GB, with no limit set.
- A waking cost the relays 5.6 kB for a light device, 5.7 in a market, and 10.1 with a replica. Had all payers kept replicas, a payment would have cost about 12 kB. The target is 7.
- Before a waking device kept to three relays and stated a digest of the outline that it knew, a light one's waking cost 11.1 kB, on one machine at `--scale 0.01`. Those changes were not measured apart.

## A market of 2,000

`BenchmarkMarket` gives milliseconds of processor time, for all the devices in one process, on a busy machine.

| Members | A payment | A read | A join | A join, when each copied the roster and rebuilt the circle |
|--:|--:|--:|--:|--:|
| 20 | 11.2 | 8.1 | 12.9 | 15.4 |
| 2,000 | 8.7 | 9.8 | **27.9** | 48.6 |

A join still copies the roster's maps. A persistent map would end that. On the cluster, markets' p99 was 427 ms, the same as everyone's.

## Records and reservations

A host kept each record at every relay, so an invitation cost about 18 kB. Records now go to three relays, and a node uses at most twelve. But a host still reserves at every relay that its strands list, and the record of last resort is at all of them.

## The question, asked again

Forming now outlasts a host that stalls. The whole size has since formed once, in 630 s, but a fault of the lab's ended that run, and the next one's results were lost.
So the question above stands, on the same 37 machines. One kept network serves a few short runs: the load in steps up to the peak, the peak with a host and a relay lost, and the peak with whatever ran out relaxed.

### The answer: a quarter of the peak

All 50,100 strands formed in 1,042 s, of which the markets took 386. The hypervisors withheld up to half of the worst host's time. Devices had `lte`'s delay and loss, but no cap. Each row is one phase of 25 s, of one run (seed 431).

| Offered a second | Answered | Goodput a second | p50; p99 | Hosts' cores, of 15 | Relays sent, of 173 Mbit/s | Devices sent |
|--:|--:|--:|--:|--:|--:|--:|
| 625 | 100% | 612 | 269; 943 ms | 7.9 | 48 | 16 |
| 1,250 | **48%** | 307 | | 12.3 | 171 | 205 |
| 1,875 | **17%** | 175 | | 11.2 | 172 | 475 |
| 2,500 | **1.8%** | 21 | | 7.3 | 151 | 933 |

At 625 a second a payment cost the hosts 12.8 ms and the relays 9.8 kB, or 13.7 had every payer kept a replica. The network did not recover in the 10 s between phases.

The audit read 156,274 replicas, and found no wrong ledger. But it was not clean: 1,273 of 255,300 reads before the load ended three times in `catching_up`. None got `no_quorum`.
Those that we looked at were markets' replicas, which had 2,000 joins to catch up on, on machines that were 97% busy.

### With room: the whole peak

The same network was opened again, as after a crash of every node, with hosts of two cores and 8 GB, and no caps on the relays (seed 432). It was level after 116 s. The audit of 151,550 replicas was clean.

| Offered a second | Answered | p50; p99 | Hosts' cores, of 30; the busiest | Hosts' ms; relays' kB for a payment | Relays' cores; Mbit/s |
|---|--:|--:|--:|--:|--:|
| 1,250 | 100% | 256; 412 ms | 9.4; 0.79 | 7.5; 8.0 | 1.6; 79 |
| The same, with a host and a relay dead | 100%, and recovered in 7 s | 264; 709 | 9.1; 0.79 | 7.3; 9.7 | 1.9; 97 |
| 2,500 | All but 3 of 62,573 | 265; 500.2 | 12.7; 1.06 | 5.1; 8.0 | 2.4; 159 |

A host was resident at 3.2 GB, of which 1.4 was alive in Go's heap, and a relay at 320 MB. Each includes about 100 MB of the lab's plan. Had every payer kept a replica, a payment would have cost the relays 11.6 kB.
Three things changed between the runs, besides the restart, so neither says which of them matters how much. The cluster cost 87 core-hours.

**A host of one core is bound by its collector.** That took 35% of its time at 625 a second, against 13% with two cores at the peak. A third of the live heap is the sessions of 60,000 sleepers.
The lead moved about 110 times a second, and we suspect the collections, which last seconds and make each host the slow one in turn.

## An outline is confirmed by probe

Each device with no copy asked for its outline as it started, which made a voter ask the others for a read index. Its probe now names the outline, and the leader says whether that is current.
At `--scale 0.02`, in one run each, the hosts' messages for a payment fell from 13.2 to 11.3. Their time didn't change measurably, at 6.8 and 6.9 ms on a busy machine. Both runs above had this.

## The collapse at the relays' caps

At 1,250 a second the payments needed under 60% of the caps. But once hosts were slow, each phone tried more relays, and made eight connections. The full relays then dropped their own answers to pings, so phones took them for dead, and tried TCP too.
At the peak, TCP and its handshakes took 37% of a relay's time, and phones sent 47 kB for each payment, against 3. The relay turned newcomers away only when it was short of processor time, and never for its cap.

`payday --scale 0.01 --load 4 --cap-mbit 1 --phases steady,x2` collapses in the same way, from a goodput of 97 a second to 4. Our one machine was too busy to compare cures on, so these are single runs of real meshes and relays on the virtual clock, with no TCP and with hosts that only echo.
1,360 phones woke in 8 s, beside six relays of 80 kB/s, and each waited up to 6 s.

| Change | Paid | Within 1 s, each second | Connections | Phones sent, MB |
|---|--:|--:|--:|--:|
| None | 188 | 0 | 7,622 | 21.9 |
| A phone keeps to its own three relays after a silence | 189 | 0 | 5,833 | 21.3 |
| **A relay whose cap a crowd has filled tells newcomers to wait** | 757 | 12 | 6,209 | 10.7 |
| Both | 792 | 13 | 3,710 | 8.6 |
| The relay's rule, and a phone that is told to wait tries no other relay | 794 | 19 | 2,772 | 6.3 |
| All three | 789 | 22 | 2,210 | 6.3 |

Only the relay's rule was kept. A relay that crawls also says that it is busy, so the last change would hold its phones for 8 s. The first would slow the search for a voter that is no hub.
Our first form turned tickets away too, and so the hosts as they came back. In the lab it answered almost nobody, though at a load average of 267.

**On real processes, the collapse still outlasts its cause.** These are single runs of `payday --scale 0.01 --load 4 --cap-mbit 1 --phases steady,x2,steady`, with 11,966 devices on six shared cores. Each cell has the share answered, and the goodput a second.

| Build | Steady | Twice that | Steady, from 15 to 45 s afterwards |
|---|---|---|---|
| With the relay's rule | 100%; 96 | 21%; 20 | 30%; 3 |
| Handshakes also get [a share of the time](bugs/long-turns-starve-handshakes.md) | 100%; 96 | 25%; 26 | 29%; 4 |
| And a relay goes on making newcomers wait for 2 s after it was crowded | 33%; 11 | 15%; 12 | 32%; 10 |

The last was dropped, since it spoils the steady load too. After the first run's peak, relays took 2,068 connections in 10 s where they had taken 1,184, and over a third of what hosts sent was resent.
Meshes in virtual time, with hosts that only echo, mostly recover within 16 s. So what sustains it may lie in the strands' own retries.

A Go test now does, and [found one cause](bugs/thin-relays-stay-full.md).
