# Both networks at full size, on the last builds

## The questions for many machines

A slice has three hosts, and [has flattered](payday-after-the-rebuild.md) each time. One machine can't hold more than a quarter of either network.

1. **Payday's whole run has never had an audit since the rebuild,** and its hosts ran out at the peak. Hosts that collect their garbage in turns [no longer relieve each other](short-hosts.md), and elections are now counted by cause. **Do fifteen hosts of one core carry the peak now, how often does the lead really move, and is the audit clean?**
2. **Tallyfield's whole run predates relief and the cheaper payments,** which [cut the hosts' time by 18%](slices.md#the-same-builds-on-a-quiet-machine) on a slice. **Do twelve hosts now carry the peak and the three failures?**

The smallest clusters are the earlier ones, with a machine for each host and relay. Each network gets one run. Payday's leaves out twice the peak, which overloaded the lab's own machines before it could audit.

## Payday

**Nearly, and what stops it is the product: a garbage collection on a host's only core.** 97.8 to 99.4% of payments were answered, against 94 to 95% before. No target is met.
The audit read 153,506 replicas and found no wrong ledger. **The run still counts nine violations:** nine of the 255,300 reads before the load found their market's copy unfinished three times.

This is one run of 8d097b2b, on the same kinds of machine and links as [the last](payday-after-the-rebuild.md#the-answer):

```sh
strandlab payday --seed 811 --warmup 60s --phases steady,steady,both-die --audit-share 0.02  # and the machines
```

| | The peak, 60 to 90 s after it began | 90 to 120 s | A host and a relay dead | Target |
|---|--:|--:|--:|--:|
| Answered, % | **97.8** | **99.4** | **98.5** | 99.9 |
| Within a second, % | 91.7 | 97.2 | 95.4 | |
| p50; p90; p99, ms | 324; 750; **6,002** | 301; 512; **5,204** | 314; 630; **6,001** | A p99 of 450, or 1,000 |
| Hosts' ms a payment | **4.5** | **4.3** | 4.2 | 1.8 |
| Relays' kB | **6.1** | **5.6** | 5.4 | 4 |
| Hosts' cores, of 15; the busiest | 11.3; 0.85 | 10.7; 0.82 | 10.3; 0.84 | |
| A step's wait for the loop, ms | 6.3 | 5.8 | 4.9 | |
| Elections a second: of a slow leader; a short host; a silent leader | 22; 14; 0 | 6.3; 4.8; 0 | 9.2; 1.4; 10.3 | |
| Of the slowest 1%, and of all, those that met a collection, % | 89; 57 | 100; 50 | 100; 53 | |
| The worst host's live heap, MB | **1,039** | **1,012** | 1,076 | 700 |
| Stolen from the worst host, % | 8 | 18 | 13 | |

- **The machines were not the cause.** Thirteen hosts lost 2% of their time or less. But they were better than the last run's, so the gain over that run can't be put down to the code alone.
- **Over 97% of the misses were refusals, and nearly all of the slowest met a collection.** A host is three quarters busy, and a collection takes a quarter of its core for seconds. That this is cause and not only correlation was not tested.
- **The lead really moves 11 to 36 times a second at the peak,** and less as the run goes on. That is among 50,100 strands. Two thirds of the moves are from slow leaders, and not relief.
- Each phase counts as tainted, since the peak never met the rule for recovery.
- **Forming took 2,223 s, against 1,825 and 1,042 in the two earlier runs.** With little time stolen, joining has probably become dearer. It was not profiled.

What to try next is a smaller live heap, or keeping rosters and sessions out of the collector's sight, and then a payment's cost with fourteen fellows. The cluster had 134 cores, and cost 95 core-hours.

## Tallyfield

**The peak is carried for the first time, with 99.97% answered, but no target for waits is met.** A dead relay left 99.9% answered, and a dead host or the returning phones about 98%. The audit read 91,304 replicas, and was clean.

This is one run of ffed8367, with the command, seed and kinds of machine of [the last](full-size-after-the-rebuild.md#the-answer). Only the first phase began tainted.

| | The peak, 30 to 60 s | 60 to 90 s | A relay dies | A host dies | 5,000 phones return | Twice the peak |
|---|--:|--:|--:|--:|--:|--:|
| Answered, % | **99.97** | **99.98** | 99.92 | **98.2** | **97.6** | 92.0 |
| In the last run | 94.2 | 98.3 | 97.2 | 98.7 | 96.8 | 74.5 |
| Goodput a second | 5,975 | 6,012 | 5,846 | 5,678 | 5,543 | 9,623 |
| p50; p90; p99, ms | 181; 261; **1,299** | 181; 259; **711** | 197; 420; **3,486** | 183; 417; **6,002** | 217; 666; **6,002** | 312; 4,901; 6,167 |
| Recovered in, s | 23 | 9 | **Not in 30** | **Not in 30** | **54** | **33** |
| Hosts' ms a payment | **2.7** | **2.7** | 3.2 | 2.6 | 3.3 | 1.9 |
| Relays' kB | **9.1** | **11.2** | 30 | 9.7 | 42 | 8.6 |
| A step's wait for the loop, ms | 6 | 6 | 17 | 12 | 21 | 38 |
| Elections a second | 6.0 | 2.1 | 0.6 | 76 | 34 | 2.9 |
| Of the slowest 1%, and of all, those that met a collection, % | 96; 36 | 99; 42 | 100; 61 | 91; 50 | 95; 66 | 62; 58 |
| The worst host's GB: resident; alive | **2.9**; 0.88 | **3.0**; 1.0 | 4.0; 1.2 | 3.5; 1.1 | 4.4; 1.2 | 4.1; 1.3 |
| Stolen, %: the worst host; relay; devices | 9; 20; 23 | 4; 28; 26 | 5; 13; 22 | 34; 27; 24 | 16; 11; 22 | 8; 12; 14 |

- **These hosts were much better than the last run's,** where three lost a third of their time. So again the pair is not fair. A payment's cost to hosts has not fallen at this size: it was 2.5 ms, and the slice's is 1.7.
- **At the peak the product is the cause of the tail.** Nearly all of the slowest met a host's garbage collection, as in Payday.
- **The dead host's phase is spoiled by the machines.** Another host lost a third of its time in it, and 86% of the slowest met a late host, against 19% of all. Only 16% were in the dead host's strands.
- **With returning phones the hosts ran out,** at 1.7 of two cores, while they sent 31 kB of catching up for each payment. So catching up still takes more than payments leave. One host lost 16%. Every phone could pay within **3.9 s**, and their queued writes had settled in 44.
- **At twice the peak 313 payments ended as `no_quorum`,** though every strand had a majority of its voters alive. That was not traced.
- The median of 181 ms is 65 above the slice's. The loop's wait, the tunnels and the devices' stolen time all add to it, and their shares were not measured.

The cluster had 244 cores, and cost 75 core-hours.

## What was not asked

`storm` with phones a gigabyte behind needs a cluster of its own. The returning phones above already miss at 20 MB, so it was left until catching up gives way to payments.
**In both networks the next bottleneck is the garbage collector,** which marks a gigabyte on one or two cores.
