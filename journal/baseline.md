# The baseline

The tag `baseline` is commit `2c3e15a949387c266fded477beaa4cb6c054c6a2`: the first on which `strandline demo`,
`strandlab peak` and `strandlab hammer` all ran clean. Nothing on the commit path had been profiled. Later versions are
measured against it, alternately.

Three runs on a 32-core AMD EPYC virtual machine, 4 s of load for `peak` and 6 s for `hammer`. The machine's host was
busy during the second and third: its virtual CPUs waited 220 and 179 s for real ones, against 10 s in the first. So the
first run is the one to believe, and the others show what stolen CPU does.

| | Run 1 | Run 2 | Run 3 |
|---|--:|--:|--:|
| `peak`, one-shot, 40 clients, commits/s | 9,478 | 1,402 | 2,501 |
| `peak --shape payer`, 40 clients, commits/s | 793 | 116 | 307 |
| ... aborts a commit | 7.6 | 6.3 | 6.8 |
| `hammer`, broadband, 400/s, p50 ms | 108 | 114 | 172 |
| ... p99 ms | 116 | 139 | 295 |
| ... feed, bytes a payment | 354 | 330 | 296 |

On the development machine that day, rqlite committed 4,877 one-shot payments a second with 40 clients, and PostgreSQL
SERIALIZABLE 1,363 interactive ones.

What it said to do next: one-shot payments were already near the floor and near twice rqlite, with a flat profile
(HTTP 34% of the leader's CPU, SQL 21%, the delta 11%). Interactive payments that read a raw balance were at 0.6 times
PostgreSQL, against a target of 2, and nearly all of that was aborts. So contention was the work, not CPU.
