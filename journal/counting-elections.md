# Counting elections

**Decision:** a node counts the elections that it wins, by cause, in `strandline_elections_total`. The lab prints them for each phase. One rule of [relief](short-hosts.md) changed, and the rest stayed.

## The problem, and a wrong count

[All of Payday](payday-after-the-rebuild.md) seemed to change leaders 160 to 265 times a second. That figure was `strandline_leaderships_total`, which also rises whenever a leader opens a strand that it had closed as idle.
That takes no election, and a run begins with nearly every strand closed. By arithmetic, first openings alone would give about 115 and 40 a second in the first two phases. **How many of the rest were elections is not known.**

## On four hosts

`strandlab payday --scale 0.02 --servers 4 --relays 1 --cap-mbit 0 --market-size 200`, with a core for each host, on a shared machine. **That is scaled down,** and each strand is paid two to ten times as often as at full size.
Throwaway patches made hosts dear and their collections long: a spin in each transaction and each apply, and 120 to 150 MB of linked objects, collected every 25 s. Stolen time was imitated by stopping a process for about 30 ms at a time.
Each row is one run, with a figure for each phase of 20 to 25 s.

| Case | Payments a second | Hosts busy, % | Leaderships a second | Elections a second |
|---|--:|--:|---|---|
| No spin and no extra heap, soon after a start | 100 | 23 | **8.5** | **None** |
| Collections of 2 to 5 s, in turns | 250 | 64 | 2.1; 1.3 | None |
| The same | 325 | 63 to 69 | 0.4 to 1.0 | None in four phases |
| And a quarter more | 405 | 75 | 0.3 | 0.09 `short` |
| One host loses 40% of its time, and one 10% | 325 | 64; 67 | 1.0; 5.0 | 0.45; 3.6 `slow`, and 0.2; 0.55 `short` |
| And half as much again, of which 95.5% were answered | 490 | 81 | 0.65 | 0.05 `slow` |
| The same losses on a new network, with the rule below | 327 | 63 to 66 | 3.4; 1.8; 0.85 | 1.6; 0.75; 0.4 |

- The first row has a "change of leader" for every 12 payments, as the full size had, and no election.
- **Collections moved next to nothing,** so the guess that relief chases them did not hold here. Nor did an overload of all.
- In the last row each challenge was logged. **Of 231 that led to a candidacy, 230 were to one host,** three quarters of them in the first ten seconds, and that host took none back. The moves of the fifth row were not traced.

## Relief could still follow a collection

In the monitor's own simulation, three hosts each had a line for 7 s in 30, and none in between. A voter that was about to collect then took 4 strands of 100 from one that had nearly finished.

| What is held against a rival | Strands taken in the second round |
|---|--:|
| Its share over 2 s and 10 s | 4 |
| Also its share over a minute, which one collection hardly raises | 4 |
| **Also half of its worst spell, fading over a minute** (9cf3682c) | **None** |

A leader that is always short is still relieved. The price is that a host which has had a long line takes no strands for about half a minute more. No gain was shown on real processes.
Making a strand suffer several payments before it moves was weighed, and not built. It would leave a host that is really short with its quiet strands for minutes.

## A stalled disk in the lab

A device whose disk hangs as it closes no longer ends the run. It is logged, counted in `disk_stalls`, and opened again once its folder is free. This was tested with a folder that was held, and not with a disk that hung.

## No regression under a crowd

[One noisy slice](slices.md#after-fewer-bytes-on-a-machine-that-lost-time) had suggested one. `tallyfield --scale 0.008 --load 8 --phases storm,x2.5` ran in turns on three hosts of one core, with a spin that filled them. Each cell has seeds 2 and 3.

| | 9f1b0cd0 | 9cf3682c |
|---|---|---|
| Phones return: answered, %; p99, ms | 100; 100. 864; 923 | 99.95; 100. 1,168; 694 |
| Megabytes caught up | 318; 288 | 306; 292 |
| Overload: answered, %; goodput a second | 90.9; 85.7. 844; 810 | 90.2; 91.2. 872; 888 |

So nothing was reverted.

## No small cut was found

In a host of 750 strands, only pages, the log's index and rosters had over 2 MB each that grows with the strands. In a host that mostly followed, sending took 19% of the time, syncs 17% and receiving 15%. The standard job took 3.5%, and comparing voters 2.6%.
By arithmetic, a third more room for garbage would save Payday's hosts about 2.5% of their time, for 170 MB. That was not tried.
