# CI runs in lanes

**Decision:** `.ci/run` has a table of steps, each with a number of cores. A step starts, pinned, as soon as that many are free. The race detector's tests are one list, which several lanes draw from.

## The problem

A run took 43 minutes on 32 cores, in 19 steps that ran in turn. Nobody had kept the steps' times. A review put the race step at 11 minutes, with a third of the cores busy, and the simulator's two steps at three.
Much of the rest waits on the real clock. But steps can't simply share the machine, since [load has broken timed tests before](bugs/race-step-times-out.md).

## The options

Only the chosen ones were built.

| Question | Chosen | Instead of, and why |
|---|---|---|
| Who runs where? | A queue, and a pool of the allowed cores | Four fixed lanes, which need balancing again with each new test. Or eight equal ones, which are too narrow for the long faults |
| May a narrow step overtake one that waits for cores? | No | Yes, which idles fewer cores, but may put a wide and long step last |
| How is the race step divided? | Lanes claim tests from one list. One starts early, and six more take the cores that other steps leave | Fixed shards, which would end at different times |
| How many of its tests at once? | Three for four cores | One for two, as before. Each process then had 32 threads, and now it has 4 or 8 |
| The detector's second of sleep at exit? | It stays, but the next test starts once `PASS` is printed | `atexit_sleep_ms=0`, which would lose the races of goroutines that outlive their test. Either saves a second of a turn for each of 2,951 tests, whose mean is 3.5 s without it |
| Building once? | One step builds `bin/`. Scripts that build for themselves come after it, and so only link | A variable in each script for ready programs, which is a second way to run each, for a few seconds |
| Old releases? | Each is built by the one step that uses it. `known-issues/run.py` built one that no script used | A shared folder of releases, which would have had one reader |
| Ports? | The system picks them, or `devnet` claims them, or they are in a namespace with no name | A network namespace for each step, which would cut off the package registries, and need root for `go test` |

Tests of the lab used to write `bin/strandline` themselves. `$STRANDLINE` now names it, so nothing replaces a program that another step runs. In the race step that program used to be linked with cgo, though without the detector, and now it is the one that ships.

## The steps' times

These are on four cores of a busy machine, one step at a time. Some had other work beside them.

| Step | Wall, s | Processor, s | Note |
|---|--:|--:|---|
| `programs` | 80 | 176 | Cold cache |
| `race_build` | 278 | 832 | Cold cache |
| `race` | 178 | 481 | 150 tests drawn from 2,951. That makes about 9,500 processor-seconds in all, and five tests were half of the sample |
| `lab` | 409 | 499 | |
| `namespaces` | 349 | 587 | With its tests' compilation |
| `browser` | 298 | 469 | With two builds of the wasm program |
| `upgrade` | 199 | 439 | With the builds of three releases |
| `long_faults` | 187 | 634 | Four at once |
| `plants` | 90, 100, 15 | | The first three of 14. The first compiles the changed runtime, and the second plays 381 seeds |
| `faults` | 155 | 374 | |
| `known_issues` | 122 | 71 | |
| `pulse` | 90 | 113 | |
| `demo` | 20 | 19 | |

The steps on the real clock passed on four cores, and mostly used under half of them. So they get four, but for the long faults.
The other steps were not timed here. With guesses for those, a cold run holds about 36,000 core-seconds, which is 19 minutes of 32 cores if none is idle. The race step is nearly two fifths of that.

## Whole runs

Each was of a fresh clone, on 32 cores, with Debian's packages and Go's modules already there.

| Commit | Go's build cache | Beside it | Seconds | Result |
|---|---|---|--:|---|
| 9730e335 | Empty | Nothing | 1,225 | Thin relays [stayed full](bugs/voters-gather-at-one-relay.md), and the wallet failed its budget |
| 77653d8c | Warm | Builds and tests | 1,401 | A pool's [handover](flaky-tests.md) failed by chance, and a test took a read to show that a replica was whole |
| 9df8d52f | Warm | Some tests, at first | 1,039 | Passed |
| e0ba56a4 | Empty | Nothing | **1,119** | Passed |

## What went wrong

- **Thirteen long faults at once on four cores broke two of them.** `evict` waited 90 s for a copy of 460 kB, and in `full-hosts` only one voter of three answered for 90 s. The cores were full, and neither was traced.
  They used to have 32 cores. Four at once passed, with the cores still 84% busy. So three now run for every four cores, with the same faults and limits. That a starved network made no progress for so long is a lead for the work on overload.
- `known-issues/run.py` counted the machine's cores, and not those that it may use. The planted bugs ran 32 simulations at once on any machine, with up to 3 GB each. Both now go by their lane.
- The upgrade step's first run follows the last release. When that moved, the release before would have dropped out, so it is named now.

## The pulse

`strandlab sim --pulses` has no TCP, and phones that turn to TCP are one cause of collapse. The `pulse` step runs a thousandth of Payday in namespaces, with three relays of 1 Mbit/s, at 20 payments a second and then 120.
The cap makes the overload, so it doesn't depend on the machine's speed. `strandlab overload` was the other choice, but its devices stay online, and it is an app that has just started which dials TCP.

It demands a clean audit, that the pulse was an overload, that any collapse had TCP in it, and that payments are answered again in the end. That 99% are in the 5 s after the pulse is expected to fail, and is only reported.

| Pulse | Its goodput | Answered afterwards | Audit |
|---|--:|--:|---|
| Four times the load, judged from 10 s after | 34% | 97% | Clean |
| Six times, from 5 s after, two runs | 14%, 12% | 78%, 83% | Clean |
| **Six times, in the 5 s after.** Relays accepted 483 TCP connections in the pulse | 12% | 17% | Clean |

The first all but recovered, so it would have shown little. The lab now pauses the load if a network is slow to recover, which would flatter a later phase. So the check moved to the seconds right after the pulse.

## With few cores

Under 16 cores the steps run in turn, each with all of them. The race step alone is over an hour on two, by arithmetic.
