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
