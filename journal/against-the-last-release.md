# One strand, against the last release

Is one strand any slower than in the last release, a54737ec, and does it meet its targets? The new build is eee29761.

## Method

One machine of 32 cores (AMD EPYC) and 128 GiB ran the two builds in turn, old first, with `--seed` 801, 802 and 803.
Each build ran its own `strandlab`. Four lanes ran side by side under `taskset`, sharing the disk and the caches, and each was stopped after 200 s.

| Cores | Commands, after `strandlab` |
|---|---|
| 0-3 | `cold --samples 200 --queued 200 --announced 50 --fully-cold 1 --joins 1 --idle 35s --behind 12 --phones 2`. The old build has no `--queued` |
| 4-7 | The same with `--profile lte` |
| 8-17 | `density --strands 500 --rounds 1 --rates 2000 --duration 20s --settle 20s --trial 4s` |
| 18-31 | In turn: `peak --clients 256`; `hammer --via http` with `--shape both`, `payer` and `rowid`; `hammer --fee` |

`cold` is scaled down: it rests for 35 s and not 2 minutes, and its p99 is of 200 samples and not 300.

The hypervisor stole 7.8% of the machine's time in the old build's run of seed 802, and 5.9% in the new build's run of seed 801.
Those runs are marked \*, and they count. In the other four it stole 0.14% or less.

## Results

Each cell has the three seeds in order. A target is met when the worst of the three meets it.

| Figure | Target | a54737ec | eee29761 | Verdict |
|---|---|---|---|---|
| `cold`, direct write, p99 in ms, `broadband` | 175 | 170.2, 183.8\*, 170.6 | 169.2\*, 170.1, 177.6 | Missed in one run |
| The same, `lte` | 280 | 263.7, 289.6\*, 264.4 | 262.3\*, 264.1, 263.6 | Met |
| Queued write, p99 in ms, `broadband` | 115 | Not measured | 111.8\*, 112.5, 114.7 | Met |
| The same, `lte` | 200 | Not measured | 158.0\*, 159.5, 159.7 | Met |
| `hammer`, `both`: commits a second | 220, and 200 at the least | 179, 148\*, 187 | 179\*, 180, 178 | **Missed, both** |
| Its worst member's share of the mean | 0.5 | 0.65, 0.59\*, 0.62 | 0.66\*, 0.64, 0.65 | Met |
| `payer`: commits a second | 220 | 271, 244\*, 275 | 276\*, 277, 272 | Met |
| Its worst member's share | 0.5 | 0.65, 0.57\*, 0.66 | 0.61\*, 0.56, 0.63 | Met |
| `rowid`: commits a second | 220 | 257, 228\*, 280 | 192\*, 280, 285 | **Missed** in the run that also had a violation |
| Its worst member's share | 0.5 | 0.69, 0.38\*, 0.67 | 0.58\*, 0.46, 0.66 | Missed in one run |
| `peak --clients 256`: commits a second | No lower than 11,800 to 13,600 | 9,104, 6,944\*, 11,401 | 8,933\*, 8,883, 9,263 | Missed, by the old build too |
| `density`: `cpu_ratio`; `capacity_ratio` | 1; 2 | No result | No result | [Partly run again](#the-two-that-were-cut-off) |
| `hammer --fee` | 220 | No result | No result | [Run again](#the-two-that-were-cut-off) |

| Figures with no target, in ms | a54737ec | eee29761 |
|---|---|---|
| Direct write, p50, `broadband` | 165.2, 168.3\*, 165.5 | 165.2\*, 165.5, 166.1 |
| The same, `lte` | 242.7, 246.7\*, 241.4 | 243.4\*, 242.2, 240.5 |
| Announced write, p99 of 50, `broadband` | 90.1, 94.3\*, 90.3 | 85.6\*, 87.4, 88.0 |
| The same, `lte` | 133.3, 136.0\*, 133.4 | 135.8\*, 133.5, 134.0 |
| One join, `broadband` | 357, 381\*, 353 | 353\*, 352, 353 |
| The same, `lte` | 854, 722\*, 853 | 569\*, 487, 494 |
| Phones 12 MB behind, p99 of a few, `broadband` | 422, 443\*, 414 | 574\*, 417, 414 |
| The same, `lte` | 668, 664\*, 689 | 669\*, 674, 756 |
| `peak`, p99 | 46.5, 74.4\*, 33.4 | 45.5\*, 52.1, 38.1 |

`cold` answered every direct and queued write. `hammer` offers 400 a second, more than these shapes commit, so each p99 is its timeout of 5 s.

## The bad runs

- **One violation.** The new build's `rowid` run of seed 801 ended with "a device had no answer in the race for the last credit: overloaded".
  It was the run's only violation. The race follows the overload at once. The logs were not kept, so the cause is not traced. The other 35 finished scenarios had none.
- **`density` and `hammer --fee` were cut off** by the limit of 200 s in all six runs, before their audits. `density` was still searching for PostgreSQL's capacity.

## What this does and doesn't show

Direct writes from sleep and the three shapes of `hammer` are level with the last release. A queued write is about 57 ms faster than a direct one, and 95 ms on `lte`, by the medians.

`both` is under 200 in both builds. The old one made 199 to 202 in earlier runs, so this machine or the other lanes may be part of the cause. No run here had the machine to itself.

`peak` ran while the other lanes were making their strands. The new build's figures lie inside the old one's range, but its best is 19% under the old one's best.
These runs can't rule out a loss of that size.

## The two that were cut off

They ran again on b11e721c with the same seeds, beside [the market's lanes](many-watchers.md#on-a-quiet-machine), and **without the old build**. Under 0.02% of the time was stolen, and no run had a violation.
`hammer --fee` had cores 0 to 19. `density` had cores 24 to 31, and `--trial 0`, which leaves out the search for the capacity. So **`capacity_ratio` was not measured.**

| Figure | Target | b11e721c | Verdict |
|---|---|---|---|
| `hammer --fee`, through Go and not HTTP: commits a second, of 400 offered | 220 | 393, 390, 382 | Met |
| Its worst member's share | 0.5 | 0.69, 0.52, 0.64 | Met |
| Its p99, ms | | 110.5, 111.1, 110.6 | |
| `density`: `cpu_ratio` | 1 | 1.15, 1.19, 1.25 | Missed. Earlier runs of a54737ec had 1.3 to 1.4 |
| Processor ms a payment: Strandline | | 0.88, 0.84, 0.87 | |
| The same: PostgreSQL | | 0.77, 0.71, 0.70 | |
