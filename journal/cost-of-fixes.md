# What the fixes since the fourth release cost

Each [bug's entry](bugs/) has its own cost. This is their sum, which has not been split among them.

The two builds ran in turns, on a machine of 32 cores that ran nothing else.

| `strandlab` command | Measure | b063cec2 | d8beff58 |
|---|---|---|---|
| `peak --clients 256 --duration 5s --warmup 1s` | Commits a second, in four runs | 13,721; 13,068; 14,272; 14,143 | 11,908; 13,183; 13,518; 13,334 |

The median is 5% lower, which is within the earlier build's range. `hammer`, `density` and `cold` have not been compared.
