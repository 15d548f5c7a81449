# Measuring slow machines, and recovery

## The problem

The lab killed and paused machines, but never slowed one, and scripts had shown that a slow leader is far worse than a dead one. Two of its measures also misled.
Every payer stated a deadline, which no stock client does. And recovery went by the p99, so one slow second failed it, in two of four rests that followed no overload.

## Choices

| Question | Chosen | Instead of, and why |
|---|---|---|
| When has a network recovered? | Every later 5 s has 99% goodput, and a median within 1.5 times the calm one. A control with no fault runs beside it | The p99, with a floor of 30 ms. The median has no floor, which would hide a rise from 12 ms to 40 |
| Who states no deadline? | Half of the payers | Half of the payments, which we built first. 99% of the excess was then refused in time, against 65 to 85% now. Presumably a device's impatient callers shed its line for all |
| How is a disk slowed? | The kernel asks the lab before each sync, by seccomp | A hook in the product, which could not test another build. A control group throttles rates, not waits. A run fails if its victim never syncs, so that a log which uses `O_DSYNC` alone can't pass unslowed. Reads are not slowed |
| How strong is a fault? | Drawn evenly over its orders of magnitude | A few named strengths, to which a threshold could be fitted |
| One network, or one for each case? | One for each, at about 15 s | A lead that has moved may be slower to move again |

The simulator's pulses keep their payers, who all state deadlines. `tallyfield` has the new payers and the new measure, so its older figures don't compare.

`TestRecoveryCountsFromTheLastBadSpell` changed with the definition. Its four cases keep their answers, but their bad spells now miss the goodput where they doubled the wait. Three new cases hold the median.
A doubled wait for under half of a 5 s window no longer counts against recovery; `gray` holds the p99 apart.

## The baseline of `gray`

At fa70d349, scaled down to `--rate 200 --devices 6 --calm 8s --fault 20s`, on three cores, with the data in memory. 21 of the 30 faults missed a target. **All three controls met theirs,** with a p99 ratio of 0.91 to 1.01.
No audit found anything, here or in twelve more cases at strength 1.

Each cell has the fault, the worse goodput of the busy and the quiet strands, and the worse p99 over its calm one. The targets are 99% and 1.5, and bold is a miss.

| Case | Seed 1 | Seed 2 | Seed 3 |
|---|---|---|---|
| Leader's disk | 154 ms, intermittent: **96%; 45** | 308 ms, intermittent: **41%; 42** | 31 ms, intermittent: 100%; **1.9** |
| Leader's processor | Stopped 98%, intermittent: **73%; 45** | 11 busy loops: 100%; **2.0** | Stopped 99%: **29%; 52** |
| Leader's link | 0.32 Mbit/s, creeping: **5%; 55** | 8 Mbit/s, intermittent: 100%; **1.6** | 597 ms, creeping: **36%; 55** |
| Follower's disk | 1.8 s, creeping: **93%; 11** | 748 ms: **86%; 29** | 12 ms, intermittent: 100%; 1.0 |
| Follower's processor | Stopped 96%, intermittent: 100%; **3.8** | Stopped 96%: 100%; **4.4** | Stopped 44%, creeping: 100%; 1.45 |
| Follower's link | 1% lost: 100%; 1.0 | 67 ms, creeping: 100%; **3.2** | 1.3 Mbit/s: 100%; **3.1** |
| Relay's processor | Stopped 66%, creeping: 100%; **2.9** | Stopped 24%: 100%; 1.3 | Stopped 52%, creeping: 100%; **2.3** |
| Relay's link | 33% lost, creeping: 99.7%; 1.0 | 35 ms, intermittent: 100%; **3.8** | 0.16 Mbit/s: 100%; 1.0 |
| All voters: elections; refusals | Syncs of 10 ms: 0; 0 | 3% lost, intermittent: 0; 0 | Stopped 51%: 0; 0 |
| A member cut off from the leader | **0%** | **0%** | **0%** |

- A slow follower never hurt the busy strand. Its misses are all in the quiet strands, of which it leads a third.
- A relay whose link is very bad is left, and one that is mildly slow is kept. So the middle strengths are the hard ones.
- The draws for all voters were mild. With syncs of 2 s on all of them, which is far beyond capacity, there were 4 changes of leader in 10 strands.

## The baseline of `overload`

At the same commit, with `--bottlenecks leader` only, on six cores, with the data in memory. No audit found anything.

| Run | Capacity | Goodput at 2 and 10 times | Refused in time | Quiet strand | Recovered | The control |
|---|--:|---|--:|--:|---|---|
| Loopback, seed 1 | 1,597 | 109%, 88% | 65% | 100% | Not in 15 s | At once |
| Seed 2 | 1,462 | 95%, 76% | 74% | 100% | Not in 15 s | **Not in 15 s** |
| Seed 3 | 1,692 | 39%, and 289% once the lead had moved | 85% | 100% | Not in 15 s | **Not in 15 s** |
| `--slowdown 48 --rest 6s` | 95 | 111%, 7% | 46% | 5% | Not in 6 s | At once |
| Broadband, seed 1 | 1,500, given | 82%, 61% | 66% | 100% | 0.75 s | At once |
| Seed 2 | 1,500, given | 57%, 61% | 71% | 100% | Not in 15 s | At once |
| Seed 3 | 1,500, given | 74%, 48% | 67% | 100% | 2.25 s | At once |

**On loopback the control failed in two runs of three,** and in one earlier run on a busy disk. The median itself moved, from 10 ms to 61 for a second and from 35 to 675.
The machine's load average was about 140, and compilers were seen on these cores just afterwards. But the search for the capacity is itself an overload, and comes before the control.
The broadband runs had no search, a quieter machine and a floor of 100 ms, so they don't say which it was. Repeat the loopback runs on an idle machine, with and without `--capacity`, before judging a recovery there.

The script's collapse to 0% at twice the capacity did not show. It had no caller with a deadline, and here half have one. A leader that is as slow as the script's does collapse at ten times.
