# A delay that wanders by a few milliseconds slows a copy tenfold

`strandlab faults` found it (seed 44003, `--relayed --profile mobile`), and a model traced it.

**How it shows.** On a machine at two to five times its load, a new server copied 68 MB at 185 kB/s, and was not done after 280 s. Nothing is lost, and the copy goes on, but the server doesn't vote meanwhile.

**Cause.** Bulk takes 3 ms of added delay for a queue of its own making, and yields. It allows for jitter between one packet and the next, and for busy machines on a path of under 8 ms. It doesn't allow for a delay that lasts a few round trips on a longer path. The window then settles at about ten packets, too many for the rule that blames the path.

The run kept no record of its windows, or of its donor, so this is inferred. These agree with it:

- The receiver had ten requests waiting, so its credit was not the limit.
- A lossy device alone is not that slow. In the lab it gave 1.8 MB/s.
- At ten times the machine's load, copies over that link ran at 35 to 75 kB/s for minutes. They did so with d73884e and 6b21e33 taken out too.
- A session on the virtual clock does the same, as below.

| kB/s of 2,000 for 60 s, with a new random delay every 200 ms, at a mean of | 2 ms | 5 ms | 10 ms |
|---|---|---|---|
| A round trip of 60 ms | 234 | 77 | 74 |
| 110 ms, and 1% loss | 196 | 28 | 28 |

**Attempts.** Each delayed the live traffic beside a copy, and failed a test of that. None was kept.

| | kB/s at 60 ms: 2 ms; 5 ms | What it cost |
|---|---|---|
| Allow up to 8 ms for how much a round's shortest trip differs from the last | 560; 397 | Five flows on 4 Mbit add 34 ms to an echo's p99, from 22 |
| Hold the window, and cut it only once a queue of under 9 ms has stood for 8 rounds | 1,455; 85 | One flow adds 11 ms to an echo's p90, from 5 |
| The same, under 12 ms for 12 rounds | 1,729; 246 | 14 ms, and both tests of five and three flows fail |

**Fix.** Windows now [go by the delivered rate](../filling-the-path.md).

**Test.** `TestBulkOnALongPathIsNotHeldDownByAWanderingDelay`.
