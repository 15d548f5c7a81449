# Measurements of the first release

These are the runs that described `ae54dc6` and the commits just before it, as they were written down then. Targets in them are that time's.
The run of the whole network that is called steady here was not repeatable: at `ae54dc6` it collapsed at 6,000 payments a second in two runs of two.
[performance.md](../docs/performance.md) has today's figures.

[The lab](../docs/lab.md) describes the workload, the network profiles and the commands. Every run has fsync on, and ends with an audit of every replica.
A wait runs from the intended start, retries included, and an unanswered payment counts as 5 s. A range is the best and worst of all runs. **Bold is a miss.**

Unless a section says otherwise, figures are from three runs on a 32-core AMD EPYC virtual machine, and no audit found a violation.
The baseline is [the first version that worked](baseline.md).

## Against the baseline

Three runs of each commit in turns, on an otherwise idle machine, with a new seed for every run. `hammer` ran for 12 s on broadband, and `peak` for 5 s on 8 cores.

| `strandlab` command | Target | `382a76c` | Baseline |
|---|---|---|---|
| `hammer --shape guarded --fee`, p99 | 125 ms | 115–119 ms | 250–374 ms |
| `hammer --shape payer` | 300 commits/s | 376–392 | 215–226 |
| `peak --clients 40` | 9,464 | **9,099**–11,278 | 8,593–9,589 |
| `peak --clients 256` | 16,816 | 17,159–20,274 | 12,658–14,765 |
| `peak --clients 40 --shape payer` | 2,980 | **2,935**–3,261 | 800–998 |

## One busy strand

In `strandlab hammer`, 40 members on 40 relayed devices offer 400 payments a second. About 3% are rightly declined, so some 388 can commit.
The floor is 100 ms on broadband and 170 ms on mobile.

These runs are at `e133e1a`, three of each on new seeds, with `--duration 12s`. Two scenarios ran at once, on 12 to 20 cores each (`taskset`) and one disk.
The lab runs every node on one machine, so the tail depends on the cores that it gets. In one run of each profile the host withheld some processor time, and that run has its own column.
The baseline's figures are from an earlier day, and include two such runs. Every payment was answered. The target is 99%.

| p99 in ms, with `--fee` | Flags | Target | Two runs | Withheld | Baseline |
|---|---|---|---|---|---|
| One-shot, broadband | | 125 | 116–117 | 117 | 114–249 |
| | `--via http` | 125 | 117 | 124 | |
| One-shot, `--profile mobile` | | 340 | 256–263 | 262 | 289–364 |
| | `--via http` | 340 | 263–264 | 273 | |
| `--shape guarded`, broadband | | 125 | 124 | **133** | 330–424 |
| | `--via http` | 125 | 120 | **131** | |
| `--shape guarded --profile mobile` | | 340 | 288–290 | 282 | 612–683 |
| | `--via http` | 340 | 322–**350** | 315 | |

An empty cell was not measured. Some accounts live at their limit, and their [guards flip](guards.md). On a virtual clock that makes 0.5% of payments late through Go and 0.9% step by step,
so the guarded p99 has little room for a machine's stalls. On six cores of a busy machine, a few commits earlier, it was **130** ms through Go and **131–436** through HTTP, or **423** on mobile.

### Transactions that read a balance

These are three runs each at the same commit, of 20 s and without the fee. Those through Go ran two at once on six cores of a busy machine. The baseline's are from earlier runs on 8 cores.
A worst member's share is of the mean's commits, and must be at least 0.5; declines alone hold it near 0.7. The worst payee is the account with the least share of its payments answered.

| `--shape` | Target, commits/s | Commits/s | Baseline | Answered | Median wait | Worst member | Worst payee |
|---|---|---|---|---|---|---|---|
| `payer` | 300 | 379–386 | 169–178 | 100% | 0.3 s | 0.62–0.69 | 100% |
| `payer --profile mobile` | 200 | 347–361 | 109–111 | 95–97% | 1.7–1.9 s | 0.58–0.71 | 88–92% |
| `payer --profile mobile --via http` | 200 | 321–340 | | 90–95% | 1.7–2.1 s | 0.54–0.71 | 77–88% |
| `both` | 200 | 323–334 | 120–123 | 88–92% | 2.5–2.7 s | 0.55–0.66 | 80–84% |
| `both --via http` | 200 | 244–269 | | 68–75% | 3.2–3.6 s | 0.59–0.70 | 59–65% |
| `rowid` | 9 | 294–308 | 5–6 | 83–84% | 3.0–3.1 s | 0.64–0.69 | 64–74% |

HTTP needs the cores: with both of those scenarios on the six busy ones, 92 processes in all, `both` fell to **118–151** with a worst member of **0.29–0.42**, and `payer` to 254–283.
These rates come from [chains of transactions](contention.md), and their price is the wait. With `both` and `rowid` a device's turn comes every 5 to 8 s, so a run of 10 s can put the worst member under 0.5.
Neither was measured on mobile.

### Ten times the load

`--rate 4000` on broadband through Go, three runs of 20 s at the same commit. HTTP and `rowid` were not measured at this rate, and `oneshot` last was at `3e6f59e` or `8fc019e`, for 10 s.

| `--shape` | Cores | Target | Measured | Worst member (0.5) | Worst payee |
|---|---|---|---|---|---|
| `oneshot` | 6 or 10 | 99% answered | 100%, with a p99 of 0.3–1.4 s | 0.73 | 100% |
| `guarded` | 32 | 99% answered | 100%, with a p99 of 200–249 ms | 0.71–0.74 | 100% |
| | 6, busy | | **98.3**–99.1% | 0.67–0.71 | 97–98% |
| `payer` | 6, busy | Within 10% of the best rate | 857–1,021 commits/s, more than at 400/s | 0.63–0.65 | 21–24% |
| `both` | 6, busy | The same | 433–434 commits/s, also more | 0.53–0.70 | 11–12% |

Forty replicas that each apply 4,000 payments a second fill six cores, and then the accounts at their limit wait for their feeds. No rate between 400 and 4,000 was tried, so the best may be higher than either.

## Cold strands and failover

| What | `strandlab` command | Target | Measured |
|---|---|---|---|
| A sleeping device pays, p99 of 300 | `cold` | 300 ms | 226–230 ms |
| | `cold --profile mobile` | 1,200 ms | 619–622 ms |
| The same, when the voters have no circuits open | `cold --idle 31m` | 600 ms; 1,800 on mobile | 232–319 ms; 562–613 ms on mobile |
| From link to first commit, slowest of 20 | `cold` | 3 s | 0.5–0.7 s; 1.1 s on mobile |
| The leader is killed or goes silent, 10 trials at `b86d1a7` | `faults --duration 0` | 1 s at the median, 2 s at worst | 0.74 s and 0.98 s |
| Ten lossy minutes at 400 payments a second | `hammer --profile mobile --duration 10m` | No election, and a p99 of 340 ms | None; 291 ms and **530** |

The plain `cold` runs are three of each at `e133e1a`, both profiles at once on six cores of a busy machine. Those with `--idle 31m` are older: two of each on three busy cores, the second at `8683926`, with 100 fully cold payments.
The ten minutes ran on a busy machine, at `13106fb` and then at `38ae650`, and every payment was answered. The miss is probably the machine's:
on an idle one, three runs of 70 s in turns gave 249–260 ms at `13106fb` and 250–255 at `bbfb66f`.
The baseline failed over in 0.7–0.9 s (6 trials), and rqlite in 1.7–4.3 s with no delay, in an earlier experiment. See [the cold path](cold-path.md).

## One strand's ceiling

`strandlab peak --duration 5s [--shape payer]`: three replicas on loopback, with 8 cores for everything, in commits a second. The target is twice rqlite 10 for one-shot payments,
and twice PostgreSQL 15 SERIALIZABLE for interactive ones. When it was set, rqlite measured 4,732 and 8,408, and PostgreSQL 1,490 and 757.

These are three runs at `426d3dc` on an otherwise idle machine, in turns with PostgreSQL 15.18 and with `0efb205`. During the second the host withheld processor time, so that *starved* run has its own column.

| Payment | Clients | Twice those figures | Two runs | Starved | `0efb205`, two runs | Baseline, on another day |
|---|---|---|---|---|---|---|
| One-shot | 40 | 9,464 | 10,530–11,512 | **4,812** | 9,703–10,126 | 9,311–11,227 |
| | 256 | 16,816 | 16,819–18,886 | **10,247** | 15,961–16,468 | 11,814–17,713 |
| Interactive | 40 | 2,980 | 3,041–3,283 | **1,692** | 2,874–3,120 | 884–1,250 |
| | 256 | 1,514 | 3,248–3,570 | 2,025 | 3,247–3,248 | 387–477 |

The margins are thin, and smaller than the differences between machines. A ratio below is of neighbouring runs, with the same durability and cores.

| Payment | Clients | Peer | Ratio (2) | Starved |
|---|---|---|---|---|
| Interactive | 40 | PostgreSQL 1,039–1,269 | 2.5–2.6 | **1.6** |
| | 256 | PostgreSQL 909–1,054 | 3.6–3.9 | **1.9** |
| One-shot, at `0efb205` on a busy machine | 40 | rqlite 3,384–5,215 | **1.87**–2.1 | |
| | 256 | rqlite 3,544–6,261 | 2.4–4.4 | |

**rqlite has not been run beside a later commit.** Interactive payments wait less in the tail: with 40 clients their p99 is 25–27 ms, or 51 when starved, against PostgreSQL's 541–595.
[The journal](processor-time.md) shows where the time goes.

## The whole network

These ran once each, on AMD EPYC virtual machines of 8 cores and 32 GB, with broadband's delays. The machines' traffic goes through tunnels on the same cores,
and forbidding direct paths stood in for NAT. [The journal](scale.md) has the earlier runs, and what would break at ten times the size.

### Tallyfield

At full size, 110,000 devices in 25,000 strands use 30 servers and 12 relays. It ran at `d73b297` on 36 machines: 6 for the relays, 12 for the servers and 18 for the devices.

```sh
strandlab tallyfield --phase 30s --behind-mb 20
```

Forming the strands took 391 s. Every device then woke and read each of its strands, 11,000 at a time: 452,152 fresh reads in 35 s, and none failed.

| Phase | Offered a second | Answered (all) | Busy p99 (125 ms) | Cold p99 (600 ms) |
|---|---|---|---|---|
| Steady | 6,000 | All | **189 ms**, with a median of 115 | 399 ms |
| Double | 12,000 | **39%** | **Over 5 s** | **Over 5 s** |
| One relay goes silent | 6,000 | **39%** | **Over 5 s** | **Over 5 s** |
| 5,000 phones return, 20 MB behind, with no caps | 6,000 | **30%** | **Over 5 s** | **Over 5 s** |

At twice the load the devices' machines, with 6,400 devices each, ran out of processor time, and **the network did not recover until the load ended**. So the last two rows show that collapse, and not their own events.
[A likely cause](relay-death.md#a-door-held-shut-by-those-who-had-left) of its lasting has been fixed since, but has not run at this size. The audit found all 446,752 replicas right; the returning phones' were left out.

| Role, when steady | Cores | Memory | Sent |
|---|---|---|---|
| A relay, at 500 payments a second | 1.6 | 960 MB | 98 Mbit/s |
| A server, with 2,500 strands | 1.4 | 1.4 GB | 32 Mbit/s |
| A device, one of 500 in a process | 0.0006 | 2 MB | 1.3 kbit/s |

**Scaled down** to 0.35 (`--scale 0.35 --servers 12 --relays 6`, at `16590f6` on 31 machines), no payment was lost in any phase. The busy p99 was 120, **138, 163 and 188 ms**, and the cold 243 to 539 ms.
**One replica of 156,452 was still catching up** at that audit. A tenth of the size has not been run to its end on one machine.

### The storm

In `storm --overtime 6m`, 5,000 phones return at once, each 1 GB behind and with 50 queued payments. Four relays and three servers are capped at 100 Mbit/s each way,
and the busy strands take 733 payments a second. It ran once at `e133e1a`, on 14 machines with the servers 40 ms apart, and the audit found no violation.

| Target | In the 3-minute window | In the next 6 minutes |
|---|---|---|
| Busy strands keep 99% of their rate | 100% | 100% |
| And 1.25 times their p99 | **1.27**: from 112 ms to 142. It was 202 ms in the first second | 1.20 |
| Each phone can pay within 10 s | 2.6 s, and no first try was refused | |
| Queued writes settle within 60 s | 38 s | |
| Catch-up uses 80% of the spare bandwidth | **76%**: 50% in the first minute, beside the queued writes, and 89% after it | 80% |
| Phones finish steadily, and at least ten do | **None** | **Four**, between 428 and 536 s |

The phones had fetched 11 GB by the end. Donors have since been made to [favour one transfer](storm.md#at-the-targets-size) so that phones finish sooner, which has not run at this size.

That run forbids direct paths between devices. **Scaled down** to 60 phones 30 MB behind and 20 members online, with `--direct-devices` and no cap on devices,
direct paths carried 85% of the pages in one run of 30 s, and other members' devices gave 82%. One phone on the mobile profile [copies 2.0–2.4 MB/s](lossy-links.md).

### A relay's death

In `rehome`, devices on 12 relays offer 6,000 payments a second, and one relay is given over 15,000 of them. **It meets its targets only when that relay carries less than its part of the traffic.** Each column is one run.

The first two, at `95f6857` on 32 machines, were [easier than intended](relay-death.md#a-pass-that-was-too-easy): the relay held its reservations, but many circuits had settled elsewhere before it failed.
The others are today's scenario, at `d822641` (the last at `389599c`), and the relay goes silent. On 28 machines the eleven survivors share four; on 35 each has its own, of 4 or 8 cores. `--others 45000` makes 60,407 devices.

| Target | Easier: silent | Easier: killed | 30,407 devices, 28 machines | 60,407, 28 machines | 60,407, 35 machines |
|---|---|---|---|---|---|
| Devices on the relay when it failed (15,000) | 15,461 | 15,413 | **10,435** | 15,494 | **12,458** |
| Every device can commit within 30 s | 18.4 s | 20.8 s | 22.8 s | **Not within a minute**: 567 violations | 28.0 s |
| No survivor takes over 1.25 times its share | 1.05 | 1.03 | 1.03 | **1.32** | 1.05 |
| No survivor drops a circuit | None | None | None | **1,137** | None |
| No survivor needs over 2 cores | 1.58 | 1.61 | 1.71 | **2.95** | **2.55** |
| Busy strands resume in 3 s | 0.5 s | 1.3 s | **11.5 s** | **7.0 s** | **4.6 s** |
| No membership is lost | None | None | None | None | None |
| Payments answered before the fault, and in the 30 s after | All, and all | All, and 99.95% | **92%** and 97% | All, and **26%** | 98.7% and 97% |

The relay that fails carries a half or a quarter of all traffic. In the third and fifth runs that was too much for it before any fault: it took 5 cores and dropped packets at its socket, and some of its devices left.
In the fourth the survivors fell behind 5 s after the fault, and nothing was answered from 10 s until the load ended. [The journal](relay-death.md#the-stricter-runs) has what is known of them.

## Costs

These come from one to four runs each, some at earlier commits, on a 32-core AMD EPYC virtual machine that other load tests shared (load average up to 500).
Trust the memory, bytes and ratios more than the times. See the journal on [idle and large strands](costs.md) and [the page store](page-store.md).

| What | Target | Measured | `strandlab` command |
|---|---|---|---|
| A server with 10,000 idle strands | 500 MB | 288–432 MB; 374–414 in the latest run | `idle --profile broadband --rest 45s --watch 15s` |
| | 2% of a core | 0.05–0.15% at rest; **2–6.5%** just after activity | |
| | No consensus traffic, and 10 kB/s in all | None, and 30–48 B/s | |
| | Serving 5 s after a restart | 0.2–1.8 s | |
| A phone in 10 idle strands | 50 MB | **51 MB** | `idle-phone` |
| | 5 MB a day | 1.8 MB, extrapolated from minutes | |
| | Wake-ups don't grow with strands | 260 an hour in 1, 10 and 50 strands | `idle-phone --strands N` |
| A phone catching up on 2 GB | 150 MB | 102 MB | `sizes --watch 8s --chores join`, once at `389599c` |
| | 100 MB/s | 130 with every node on three cores, and **68** there beside 400 payments a second. Earlier, a 600 MB strand on six free cores: 216, and 180 beside payments | |
| A relay with 15,000 reservations and 30,000 circuits | 2.5 GB, and half a core when idle | 1.6 GB and 0.16 core | `relay-cost` |
| | Flat cost up to 50,000 | 1.2–1.6 ms a reservation at first, and **2.1–3.1** beyond 35,000, of which about 0.8 is the others' pings meanwhile. 50,000 take 3.8 GB and 0.42 core when idle | `relay-cost --devices 5000 --extras 45000` |
| The feed | 400 bytes a payment | 356–361 one-shot, and less in the other shapes | `hammer` |
| Local reads on 2 GB | Twice a plain file's time | 1.11 times, for both a point and a scan | The same run of `sizes` |
| A payment on 2 GB | 1.5 times its cost on 20 MB | 1.17 times the CPU at 400 a second; earlier, 1.25 and **1.58** in the page store's own benchmark | The same run of `sizes` |

The "phone" is a Linux process, and 39 MB of its memory is the lab's program, mapped from its file. Its rows and the relay's were measured last, with other work on the machine.

In `strandlab nat`, all 25 pairings of NATs committed in each of four runs. A direct path took at most 1.6 s to find, and 2.0 s to give up when it was cut.
The 500 devices behind one address, who all pay at once, were all answered on five cores. On four, at `058cf75`, they were in two runs, and a third **lost 47 payments**.

A large transaction holds up the payments behind it, for one run of its SQL and the time to replicate its pages: see [the journal](costs.md#what-bounds-the-wait).
On 1 GB and three cores (`sizes --megabytes 1000 --watch 6s`, one run), their p99 was 110 ms beside a 4 MB blob each second (137–193 ms on smaller strands), 300 ms beside 100,000 inserts, and 2.2 s beside an index over 1.2 million rows. None failed.
