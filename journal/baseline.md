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

## After the move to datagrams

Three runs of each commit in turns, on 32 cores, with a new seed for each pair.

| | Baseline | 1ba458e | ae54dc6 | 276196c |
|---|---|---|---|---|
| Guarded p99, ms | 378, 385, 254 | 121, 123, 122 | 128, 254, 742 | 415, 141, 148 |
| One-shot p99, ms | | | 122, 193, 472 | 273, 111, 119 |
| The same on mobile | | | 273, 304, 285 | 253, 232, 234 |
| `payer`, commits/s | 205, 213, 215 | 380, 381, 381 | | |
| `peak`, 40 clients | 9,781, 9,888, 9,853 | 10,525, 10,719, 10,909 | 10,347, 8,925, 8,105 | 6,648, 10,044, 9,078 |
| 256 clients | 14,565, 15,342, 13,845 | 17,448, 18,242, 20,143 | 10,983, 14,277, 14,159 | 12,474, 17,603, 14,767 |
| Interactive, 40 clients | 1,099, 1,066, 1,010 | 2,918, 3,043, 3,226 | 3,024, 2,613, 2,755 | 1,971, 3,050, 2,601 |

The first pair had a quiet host, and 16 cores for each `hammer`. PostgreSQL made 1,360 to 1,373 interactive commits a second beside it.
The second had 8 cores for each, and a host that withheld up to 198 s of processor time in a run. Its quiet runs are ae54dc6's first and 276196c's second.
So one strand is about as fast as at ae54dc6, and a guarded payment on few cores may be a tenth slower.

## With shared leaps and the split strand

Three runs of each in turns, on 32 cores, with seeds 8101 to 8103.

| | Baseline | a5117c4 |
|---|---|---|
| Guarded p99, ms | 252, 249, 251 | 118, 117, 114 |
| `peak`, 40 clients | 10,374, 9,800, 10,805 | 10,074, 9,927, 10,011 |
| 256 clients | 17,185, 14,780, 15,070 | 17,110, 16,876, 15,166 |
| Interactive, 40 clients | 1,133, 1,035, 1,079 | 3,187, 2,627, 2,996 |
| PostgreSQL 15 beside that | | 1,288, 1,475, 1,188 |
| Guarded p99 on the default URL: broadband; mobile | | 198, 189, 190; 440, 431, 446 |
| `/optimistic/`: `both`; `rowid` | | 269, 275, 274; 278, 291, 306 |
| The default URL: `payer`; `rowid` | | 250, 244, 242; 267, 261, 264 |

So one-shot payments are no quicker than at the baseline. Against ae54dc6, `peak` with 40 clients lost three pairs of three on one 8-core machine, by a fifth, and won four of six on another run there,
in which the host's withheld time decided most pairs: 5,245, 5,325, 6,101, 11,146, 9,195 and 8,554, against 2,566, 7,081, 4,435, 6,590, 7,999 and 8,804. That comparison is not settled.
