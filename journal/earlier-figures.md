# Figures of earlier builds

[Performance](../docs/performance.md) lists only what was measured on the latest builds. This is the table that it replaced, kept because most of its scenarios have not been measured since.
Figures from machines A to D are of the [third release](../CHANGELOG.md#third-release). The others are of later builds, up to 5519feca.

## Method

[The lab](../docs/lab.md) describes the workload, the network profiles and the commands. Every run has fsync on, and ends with an audit.
Arrivals are open loop. A wait runs from the intended start, retries included, and an unanswered payment counts as at least 5 s.
A figure is the worst of three seeds unless it says otherwise, and **bold is a miss**. A † marks an older one, which was not measured again for that release.
The machines are AMD EPYC virtual machines, whose hosts at times withheld processor time:

| Where | Machines |
|---|---|
| A | One of 32 cores. `peak` has 8 of them, and `hammer` 16 or all |
| B | One of 8 cores |
| C | 43, with 288 cores: 12 for relays, 12 of 8 cores for 24 servers, and 19 of 8 for devices. They have broadband's delays, and their traffic passes through tunnels on the same cores. Each relay is confined to one core, and all traffic is relayed |
| D | As C, but 30 machines with 180 cores |
| E | One of 32 cores that ran nothing else, in turns with an earlier build |
| F | Up to 44, with 245 cores: one for each relay and host, confined to the cores of the target, and the rest for devices. Delays and tunnels are as in C. Up to 58% of a host's time was withheld, and up to 70% of the devices'. Each figure is of one run |
| Blank | One of 32 cores, shared with builds and tests |

## Slices

`strandlab tallyfield --slice` and `payday --slice` give three hosts the strands, members and payments that each has at full size, with all traffic relayed. Tallyfield's hosts have two cores each, and about 1,550 payments a second in all. Payday's have one, about 500 a second, and capped relays.
They ran on one machine of 32 cores that ran nothing else, and their audits were clean. Tallyfield's figures are the worst of three seeds, and Payday's the worse of **two**, of which one had not settled before the deaths began. [The journal](slices.md#after-the-tail-was-mended) has each run, and what ran out.
The table is of builds from before the latest cuts in bytes. [A later run of Tallyfield's](slices.md#after-fewer-bytes-on-a-machine-that-lost-time) cost relays 8.2 kB a payment, but missed more targets, on a machine that lost up to 22% of its time.

| Slice | Measure | Target | Measured |
|---|---|---|---|
| `tallyfield` | At the peak: answered; p99 of all; of cold payments | All; 200; 200 ms | 100%; 189; **256** |
| | A payment's cost to hosts; relays | 1.2 ms; 7 kB | **2.0; 9.3** |
| | A host's memory at the peak | 1.5 GB | **2.5** |
| | A relay dies: answered; p99 | 99.9%; 1,000 ms | 100%; 403 |
| | A host dies | The same | 100%; 627 |
| | Phones return: answered; p99; each can pay | The same; 3 s | 99.99%; 439; 1.0 |
| | At three times the peak: answered; within a second | 99% within a second | 95.3%; **88%** |
| `payday` | At the peak: answered; p99 | 99.9%; 450 ms | 100%; 338 |
| | A payment's cost to hosts; relays | 1.8 ms; 4 kB | **3.4; 5.5** |
| | A host's live heap | 700 MB | **855** |
| | A host and a relay die: answered; p99; median over the calm one | 99.9%; 1,000 ms; 1.25 | 100%; **1,868; 1.37** |
| | At 1.6 times the peak: answered; within a second | 99% within a second | 93.5%; **69%** |

## Figures

The rows of `tallyfield`, and the later ones of `payday`, are of earlier builds than the slices. So is the [sizing](#sizing).

| `strandlab` command | Measure | Target | Measured | Where |
|---|---|---|---|---|
| `cold --idle 45s --fully-cold 1 --joins 1`, with data in memory | p99 of a payment that the app announced a second earlier: `broadband`; `lte`; `3g` | 90 ms on `broadband` | 89; 137; 447 | |
| | The first with data on disk, in one run | 90 ms | 85 | |
| | p99 from a sleeping device, on `3g` | 2 s | 1.5 | |
| `cold --idle 35s`, with data in memory | p99 from a sleeping device; with the voters at rest | 180 ms | 167; 170 | E |
| | The same with `--profile lte` | 500 ms | 262; 264 | E |
| `cold` | The same with `--profile mobile` | 450 ms | 321; 298 | B |
| | From link to first commit | 1 s | 0.83 | B |
| `cold --samples 200 --queued 200 --idle 25s`, with data in memory | p99 of a queued write from sleep, until its verdict: `broadband`; `lte`. The worst of three seeds, on four cores | 115; 200 ms | 113; 170 | |
| `hammer --fee` | p99 of a one-shot payment on broadband; on mobile | 120; 300 ms | 112; 186 | A |
| `hammer --fee --shape guarded` | p99 through Go: broadband; mobile | 120; 300 ms | 118; 298 | A; B |
| | p99 on HTTP's default URL: broadband; mobile | 190; 450 ms | **198**; 446 | A |
| `hammer --rate 4000` | Answered; p99 | 99%; 120 ms | 100%; 120 | A |
| `hammer --shape payer`, `both`, `rowid` | Commits a second through Go | 375, 300, 280 | 377, 344, 341 | A |
| | On `/optimistic/` | 375, 300, 280 | 384†, **269, 278** | A |
| | On the default URL, in the worse of [two seeds](rivals-and-turns.md#three-rivals-that-can-win), while much processor time was withheld | 200 | 270, **175**, 286 | E |
| | `both` there in three later runs, two of them with the same seeds | 200 | 203 | |
| | The worst member's share of the mean, in those runs | 0.5 | 0.51 | E |
| `hammer` | The feed, for each payment, in single runs | 400 bytes | 382† | B |
| `go test ./internal/commit/sequencer -run x -bench Delta` | Bytes in a keyed payment's delta, on a ledger of 20,000 to 40,000 rows: alone; in batches of 16; of 240 | | 152; 137; 113 | |
| `go test ./internal/commit/keytable -run Under28 -v` | Bytes that a key takes on each replica, with 20 members and keys expiring | 24 | **27.3** | |
| `density --rounds 1 --rates 400,2000 --duration 20s --trial 4s`, in [one run](host-steps.md) | Three hosts' processor time for a payment, over PostgreSQL's, at 400; 2,000 a second. Both make their checkpoints after each load | 1 | **2.5; 1.6** | E |
| | kB for a payment at those rates: dirtied by the hosts | 30 | **60**; 16 | E |
| | Written by the disk, for any process | 30 | **56**; 18 | E |
| | Payments a second that were sustained for 4 s, by each at its second try | Twice PostgreSQL | **6,750**, against 6,750 | E |
| `density --rounds 1 --rates 400,100 --duration 5m` | kB dirtied by the hosts at those rates, in one run on a busy disk | 30 | 11; **31** | |
| `density --strands 1000 --rates 400 --duration 15s` | Packets that three hosts receive; send, for a payment. One run, with data in memory | | 7.4; 4.4 | |
| `peak --clients 1,40,256 --duration 5s --warmup 1s` | One-shot commits a second, for each number of clients | 9,300 with 256 | 539; 6,866; 10,359 | E |
| `peak --shape payer` | Interactive commits a second | Twice PostgreSQL | 2,345, with 40 clients, in the worst of three runs of one seed. PostgreSQL has not been run beside this release | A |
| `cold behind --local --unpaid --behind 100 --phones 30` | p99 of a default transaction whose reads have not changed: Go; HTTP; `mobile`. The worst of three seeds, on seven cores with data in memory | 500 ms | 202; 263; 463 | |
| | The slower of Go and HTTP on [the latest build](storm.md#copies-and-cold-payments-afterwards) | 500 ms | 434 | A |
| `gray` | Faults that met every target, of 30 on three seeds; the worst goodput from 3 s; p99 over the calm one. Each ran on three cores, with data in memory | 30; 99%; 1.5 | **28; 97.3%; 2.8** | E |
| | 18 faults of a relay, scaled down, one run each: p99 over the calm one | 1.5 | 0.95 to 1.3, and **2.0** and **2.1** for two lossy ones. Those gave 1.0 once mended | |
| | A member that shares no relay with the leader: goodput; hops added | 99%; 1 | 100%; 1.02 | |
| | The leader's syncs creep to 1.1 s: quiet strands' p99 over the calm one. One run of a later build, beside three others | 1.5 | 1.04 | |
| [Four scripted faults](slow-leaders.md#measured) of the leader, at 400 a second for 30 s | The worst of one run each: answered; the lead had moved by; p99 from 10 s, where the calm one was 110 to 119 ms | | 98.2%; 4 s; 122 ms | |
| `faults` | Commits resume after a killed or silent leader | 1 s | 0.81, the worst of seven runs | B |
| `overload --rest 9s`, scaled down | The voters' core: goodput at 2 and 10 times capacity; recovery | 90%, 75%; 3 s | **76%**, 88%; **over 9 s** | E |
| | A relay's core | | 127%, 131%; 1.25 s | |
| | A relay's link, in one run | | 118%, 114%; 0.25 s | |
| | A device's quarter of a core | | **61%, 58%; 3.25 s** | |
| | The same, if payers wait 1 s and not 2; a quiet strand beside them | | **11%†, 3%†; 36%†** | |
| | A device's whole core (`--slowdown 1`), in one run | | 100%, 88%; 0.25 s | E |
| | Of the rest, refused in 500 ms: voters; relay; link; device | 95% | 95.8%; **93.9%**; 97.9%; **0%** | |
| | A quiet strand's goodput, at each | Kept | 100%; **98%**; 100%; 100% | |
| | Elections; growth of memory | None; twice | **2**; 1.5 | |
| `relay-cost --trial 3s` | Messages a second on one core: to and from servers; between devices | 200,000; 60,000 | **118,100**; 87,500 | A |
| | Delivered when offered five times as much | 90% | 136% | A |
| | Wakings a second | 10,000 | 23,600 | A |
| | Memory for 15,000 reservations; for 100,000, in one run | 150; 500 MB | 95; 191† | B; A |
| `relay-cost --coturn --devices 6000 --trial 2s --from 80000` | Messages a second to and from servers, beside coturn under the same load, in three runs of one seed | Twice coturn | **110,000 to 165,000**, against 60,000 to 100,000. The worst run had **1.1 times** | E |
| `rehome --others 60000` | 15,400 devices can commit again, after silence; after a kill | 20 s | 19.1; **20.8** | D |
| | A survivor's share; busy strands resume; answered | 1.25; 1 s; 99.9% | 1.06; **1.49; 99.2%** | D |
| `tallyfield`, on 12 hosts of two cores, in [one run](full-size-after-the-rebuild.md) | At 6,000 a second: answered from 30 s; from 60 s; the p99 then | All; all; 200 ms | **94.2%; 98.3%; 6,002** | F |
| | Answered while a relay dies; while a host does; while 5,000 phones return; at 12,000 a second | 99.9% | **97.2%; 98.7%; 96.8%; 74.5%** | F |
| | A payment's cost to hosts; relays | 1.2 ms; 7 kB | **2.5; 14.7** | F |
| `tallyfield`, on 12 hosts of four cores, with [an earlier build](whole-network.md#the-answer) | At 6,000 a second: answered; busy p99; cold p99 | All; 170; 200 ms | 100%; **190; 382** | F |
| | The same at 12,000 a second | | 100%; 411; 2,124 | F |
| | At 24,000 a second: answered; goodput | 99.9%; 75% of capacity | **38%; 5,282 a second**, under half | F |
| `payday`, on 15 hosts of one core and relays of 16 Mbit/s, in [one run](payday-after-the-rebuild.md) that had **no audit** | At 2,500 a second: answered; p99 | 99.9%; 450 ms | **93.5%; 6,002** | F |
| | The same with a host and a relay dead | 99.9%; 1,000 ms | **94.2%; 6,003** | F |
| | A payment's cost to hosts; relays | 1.8 ms; 4 kB | **5.0; 6.5** | F |
| `payday --server-cores 2 --server-mb 8000 --cap-mbit 0`, with an earlier build | At 2,500 a second: answered; p99 | 99.9%; 500 ms, on the smaller machines | 99.99%; **500.2** | F |
| | At 1,250 a second: answered; p99 | | 100%; 412 | F |
| | The same with a host and a relay dead | 99.9%; 1 s, at the peak | 100%; 0.71 | F |
| | A payment's cost to hosts, at the peak | | 5.1 ms | F |
| | Its cost to relays at 1,250 a second; as if every payer kept a replica | 7 kB | **8.0; 11.6** | F |
| `go test ./tests/members -run x -bench Market`, [in one process](payday.md#a-market-of-2000) | Processor time with 2,000 members over that with 20: a payment; a read; a join | The same | 0.8; 1.2; **2.2** | |
| `tallyfield --scale 0.02 --phases steady --relays 3` | A payment's cost to devices; relays, in one run. [Copies of older data](relays-bytes.md) are 25 kB of that | 4 ms; 10 kB | **5.8; 34.7** | |
| | The same with `--without sizes --warmup 30s`, which has no such copies | 4 ms; 10 kB | **6.3**; 9.4 | |
| `storm`: 5,000 phones 1 GB behind, for 180 s. Relays had two cores. [Its misses](storm.md#the-third-cluster) were all in the first 7 s | Busy rate; p99 over its calm one; spare bandwidth used | 99%; 1.25; 80% | **97.7%; 29; 67%** | F |
| | Each phone can pay; queued writes settle; all are done, extrapolated | 3 s; 60 s; none | **5.4**; 40; 56 hours | F |
| | Only the first 15 s, 12 MB behind, on a later build: busy rate; p99 over its calm one; each phone can pay | 99%; 1.25; 3 s | 100%; **3.0**; 2.1 | F |
| `storm`, scaled down to 500 phones 150 MB behind | Busy p99 over its calm one | 1.25 | **1.41** | B |
| | Spare bandwidth used; bytes that end in finished phones | 80%; 50% | **64%; 48%** | B |
| `storm`, in [single runs](storm.md#with-one-budget-for-each-donor) on seven cores, with data in memory | Busy rate; p99 over its calm one; spare bandwidth used, with 200 phones 100 MB behind | 99%; 1.25; 80% | 100%; **1.28; 76%** | |
| | With 100 phones 1 GB behind | | 100%; **2.2; 63%** | |
| | With 1,500 phones 25 MB behind | | 100%; **1.75; 57%** | |
| `copy --rounds 1 --duration 25s` | Share of what TCP with BBR gets: `lte`; `3g` | 80% | 92%; **41%** | E |
| | What the copy adds to the phone's own payments on `lte`: median; p99 | 100 ms | 26; 24 | E |
| | The share on [overloaded cores](filling-the-path.md#with-real-programs), in the worst of nine rounds | 80% | **41%; 79%** | |
| | Added to the phone's payments on `lte`: median; p99 | 100 ms | 25; 85 | |
| `churn`, [on 16 cores](pools.md#three-seeds) | Strands repaired a second, after one of 12 hosts with 10,000 dies | 100 | 130 | A |
| | Payments refused or lost, of 120,000 or more | 0 | 0 | A |
| | Strands moved a second by a drain; to a new host | | 54; 41 | A |
| `sizes --megabytes 2 --chores undo --since 1000000`, on 16 cores | Undoing five rows, [970,000 commits later](changelog.md#undoing-an-old-commit), in the worse of two runs | 10 s | 1.4 | A |
| `idle --events restart`, with data in memory | A server that has just made 10,000 strands, in one run: memory; processor; serving after a restart | 200 MB; 1%; 5 s | **429; 2.5%**; 0.4 | |
| | One that was [started with them](dormant-strands.md). Each figure is the worst of three servers in one run | 200 MB; 1% | 183; 0.9% | |
| `market --duration 20s`, with all processes on four cores, which [other work shared](many-watchers.md#what-a-second-reader-broke). No run has had a quiet machine | Voters' cores; kB sent for a commit; a wallet's MB an hour | 1; 5; 2 | **1.29**; 4.8; **2.1** | |
| | Payments that failed | None | **90%**, and 88% with another seed. The third lost none | |
| | The payee sees a payment after its payer: median; p99 | 100 ms | **147; 23,800**. The seed with no failure had 39; 1,160 | |
| `market --closed --members 100 --rate 400 --duration 10s` | The voters' time for confined members' payments, over that for readers' | 1.1 | 1.07 | |
| `market --members 60 --rate 5 --photo 2000000 --cap-mbit 16`, in one run each | After a photo, the next payment shows: with nobody fetching it; with `--viewers 5`; with all 59 others, which fills the relays for 75 s | 1 s | 0.15; 0.33; **1.2** | |
| `idle-phone` | A Linux process in 10 strands, in one run: memory; the part of it that isn't the program's file | 30 MB | **42**; 12 | |
| `go test ./internal/device/node -run TrafficOfAnIdle -v` | Its traffic a month, from two hours of the virtual clock; on a metered network | 10 MB | **36**; 6.3, or 9.5 with direct paths | |
| `density --subscribers --strands 100 --devices 2 --rates 20` | What the relay sends for 100 idle live queries, in one run on a busy machine | | 2.7 kB/s | |
| `go test ./internal/device/node -run IdlePayee -v` | An idle live query, on the virtual clock: packets that its device sends a minute, with three relays; with one | | 12 to 16; 21 | |
| | A commit shows after its relay dies; its only relay restarts; every voter loses power | | 1.1; 3.1; 0.5 s | |
| `sizes --chores join` | Copying 2 GB: speed; memory | 100 MB/s; 150 MB | 128†; 110† | B |
| | Local reads over a plain file's: point; scan | 1.25 | **1.39**; 0.78 | B |
| | A payment on 2 GB over one on 20 MB | 1.5 | 1.28† | B |
| `sizes --megabytes 292 --watch 8s`, on six cores with data in memory | Payments' p99 beside a new index on a million rows; beside 300 live queries | 250 ms | **452**; 17 | |
| `sizes --megabytes 200 --rate 50 --chores restore`, once, on three shared cores | The same beside a restore of one row in 10,000 | 250 ms | 71 | |
| `sizes --megabytes 2 --rate 50 --relay-mbit 16` | The same beside values of 10 MB | 250 ms | 67 | |
| A script, over HTTP | Memory for one write of 10, 30 and 60 MB | 90, 170, 290 MB | 85, 167, 208 | B |
| | The others' p99 beside writes of 10 MB without pause | 250 ms | 235 | B |
| `nat` | Pairings of NATs that commit, in one run | 25 | 25 | B |

- **Contended payers give up.** At 400 offered a second, what a shape doesn't commit or decline times out after 5 s.
- **`overload` had six cores, and data in memory.** Its HTTP payers have 8,000 connections, and a payment that finds none free is a miss. [The journal](floods.md#refusing-in-batches) has other runs, some of them worse.
- **`tallyfield` was smaller than its target.** Its returning phones were 20 MB behind, on links with no caps. Its phases lasted 30 s. The audit was clean, and read every host and 5% of the devices.
- **In `payday` most payers are light devices,** which keep no replica. Its ledgers began empty, and its phases lasted 25 or 30 s. The audit on the larger hosts was clean. On the smaller, **36** reads before the load failed three times.
- **A short run flatters the feed,** because a phone that wakes only to pay puts off catching up, and none comes to its idle check.

## Browsers

`web/check.sh budgets` runs the example wallet in Chromium, over 10 Mbit/s with a round trip of 60 ms. The page's process has a quarter of an x86 server's core. These are the worst of six runs on two cores of one AMD EPYC machine, and of three on all 32 of another.

| Measure | Target | Two cores | 32 cores |
|---|---|---|---|
| From a link to the first payment; to a payment on a later visit | 8 s; 3 s | 6.5; 2.7 | **10.1; 6.3** |

The download is 4.3 MB, against a target of 5. That process's anonymous memory peaks at 155 MB, against 200. Those are the worst of three runs on a busy machine.

In `KILLS=1000 web/check.sh kills`, none of 25,431 queued writes was lost, doubled or reordered.

## Sizing

A host's load depends on how its members pay. In `payday` each payment comes from an app that has just started, into a strand that was idle, and a million members make 2,500 a second. In `tallyfield` devices keep their sessions, and 40,000 members make 6,000.
Each strand has three voters, so three hosts together carry one row's members. These are averages from single runs on F.

| Host | Members; strands | Votes in payments a second | Uses: cores; memory; Mbit/s | Verdict |
|---|---|--:|---|---|
| 1 core, 4 GB, in `payday` | 240,000; 10,000 | 125 | 0.5; 2.7 GB; 2 | All answered, but **slowly**. Garbage collection takes a third of its time |
| 2 cores, 8 GB, in `payday` | 240,000; 10,000 | 500 | 0.85; 3.2 GB; 6 | Enough |
| 2 cores, in `tallyfield` | 35,000 memberships; 6,250 | 1,500 | 1.25; 5.2 GB; 53 | **Full,** with no room for a failure |
| 4 cores, in `tallyfield` | The same | 1,500 to 3,000 | 1.2 to 1.7 cores | All answered |

| Relay of one core | Members | Payments a second | Uses: cores; memory; Mbit/s | Verdict |
|---|---|--:|---|---|
| 16 Mbit/s, in `payday` | 100,000 | 52 | 0.1; 320 MB; 4 | Enough. At twice that, slow hosts and retries **filled it** |
| No cap, in `payday` | 100,000 | 208 | 0.2; 320 MB; 13 | Enough |
| No cap, in `tallyfield` | 3,300, with 9,000 devices | 500 | 0.3; 170 MB; 63, or 157 while phones return | Enough |

So give a host at least two cores, and twice what it uses. Give a relay three times its usual bandwidth. In `tallyfield` most of that keeps members' copies current. Direct paths, which these runs forbid, take it off the relays.

