# What the fixes since the fourth release cost

Each [bug's entry](bugs/) has its own cost. This is their sum, which has not been split among them.

Each later build ran in turns with b063cec2, on a machine of 32 cores that ran nothing else. Every run is listed, in order.

`strandlab peak --clients 256 --duration 5s --warmup 1s`, in commits a second:

| Build | b063cec2 beside it | That build | Median |
|---|---|---|---|
| d8beff58 | 13,721; 13,068; 14,272; 14,143 | 11,908; 13,183; 13,518; 13,334 | 5% lower |
| f3e03c32 | 13,539; 14,644; 12,325; 13,978 | 11,179; 13,150; 11,850; 12,795 | 10% lower |
| 14fea4bb | 9,667; 12,090; 13,562 | 9,175; 11,884; 12,226 | 2% lower, on a noisier machine |
| f1de0225 | 10,959; 13,714; 12,893 | 11,355; 9,595; 12,701 | 12% lower, as noisy |

The later build was the slower in every pair but two.

| `strandlab` command | Measure | b063cec2 | 357e719f |
|---|---|---|---|
| `hammer --warmup 2s --duration 10s` | Commits a second | 386; 386; 386 | 387; 386; 386 |
| | p99, in ms | 109; 110; 114 | 133; 116; 112 |
| `density --strands 200 --devices 2 --rounds 1 --rates 500 --duration 8s --settle 2s --trial 0` | Hosts' processor time for a payment, in ms | 1.45; 1.65; 1.29 | 1.74; 2.05; 1.45 |
| | `disk_kb` for a payment | 12.9; 12.8; 13.1 | 17.7; 17.7; 17.9 |
| | `device_kb` for a payment | 20.4; 20.5; 20.2 | 30.6; 30.7; 30.6 |
| `cold --samples 30 --fully-cold 5 --joins 3 --idle 3s --behind 12 --phones 2 --rate 40` | p50, in ms | 164; 164; 166 | 165; 173; 166 |
| | p99, in ms | 166; 166; 171 | 167; 276; 171 |
| | p99 from 12 MB behind, in ms | 289; 236; 234 | 409; 417; 416 |

At f1de0225, `hammer` made 386 commits a second in all three runs, with a p99 of 111, 111 and 110 ms. b063cec2 beside it made 386, 386 and 387, at 110 ms. `density` and `cold` were not run again.

A payment writes about a third more, which fits [the pulse's sync](synced-pulse.md). These disks synced in under 5 ms, so a slow one will lose more than this shows.
A payment from far behind takes some 180 ms longer only through `mobile`, whose `UpdateRemotely` [now runs each write before it returns](bugs/fresh-update-is-told-a-failed-write-worked.md). Go and HTTP still take 230 ms.
In `cold behind` on a busy machine, its median was 413 and 418 ms, and 237 and 229 ms with that one option taken out.
None of these has a strand with one voter, which now [waits for a relay](receipts.md).

## Not won back

After [a host's memory was cut](host-memory.md), the same `density` ran in turns on four cores of a busy machine. b93fcbfe took 1.93, 1.51 and 1.91 ms a payment, and a4d0d0d1 took 1.99, 1.94 and 1.88. The 1.51 had syncs of up to 236 ms, and so larger batches. **So nothing was gained.**

With 300 strands and 1,500 payments a second, a payment took 1.03 ms. By `perf`, the leader's SQL was 15% of the hosts' time, its own rows 7%, cutting a batch 13%, applying 9%, and the log 9%, of which [the pulse](synced-pulse.md#can-the-second-sync-be-made-cheaper) was 3.4.
Timing the standard job for the voters' comparison took 2%. It could run less often, but `gray` rests on it, and was not run.
