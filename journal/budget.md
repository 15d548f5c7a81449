# One budget for a host

**Decision:** the loop shares out the processors. Every task has a class, which runs when those above it have nothing waiting, and has a floor.
Work with a goroutine of its own asks the loop for a turn. [The architecture](../docs/architecture.md#the-budget) lists the classes.

## The problem

[At full size](where-the-time-goes-at-full-size.md) a host was full at 1.35 of its two cores, and a waking crowd's catch-up took its turn beside payments that timed out.
The loop had one queue, so a commit's eight steps each waited behind all the feeds and probes that had come since. Catch-up ran outside it, on workers that knew nothing of the load.

## How it was measured

**All of this is scaled down, on five cores of a shared machine.** Devices cost several times what hosts do, so they fill five cores first.
To fill a host anyway, a throwaway patch ran it from a build with `-gcflags='all=-N -l'`, as the only voter of every strand. So no figure here includes followers, and the costs are not the product's.

```sh
strandlab tallyfield --scale 0.02 --servers 1 --server-cores 1 --relays 2 --load 2.5 --phones 300 --queued 10 --phone-strands 2 --behind-mb 2 \
  --largest-mb 5 --warmup 6s --phase 8s --rest 4s --audit-share 0.01 --phases steady,relay-death,storm,x3,x8 --seed SEED
```

The usual load was 310 payments a second, and took nine tenths of the core. Each cell has seeds 1 and 2. There was no time for a third, or to measure each rule by itself. Every audit was clean.

| | Before (1c3062b8) | With the classes (b8caac6b) |
|---|---|---|
| Steady: answered, %; p99, ms | 100, 99.7; 594, 1,281 | 100, 100; 394, 597 |
| A relay dies | 97.9, 99.8; a miss, 682 | 100, 100; 622, 679 |
| 300 phones return: answered, % | 87.4, 96.9 | 100, **87.6** |
| Until each of those could pay, s | 3.7, 1.9 | 1.8, 1.6 |
| 930 a second: goodput | 518, 541 | 642, 790 |
| 2,470 a second: goodput; answered a second | 144, 344; 261, 501 | 316, 527; 610, 841 |
| Its packets for each answer | 66, 34 | 16, 12 |
| Recovered from that within 12 s | No, no | **No,** after 2.9 s |
| Steady: relays' kB a payment | 8.7, 8.8 | 9.8, 8.4 |
| The most stolen from the host in a phase, % | 15, 1 | 7, 2 |

Stolen time favours the new build with seed 1, and not with seed 2.

**The targets are missed.** At about three times its capacity the host goes on answering as many as at its capacity, but only a half to two thirds of them within a second. Of the transactions that reached it, half were then refused for their wait.
**The second storm is unexplained.** The host was idle for 15% of it, its slowest syncs took up to 260 ms, and a follower's task ran on it in steps of 32 ms, though it was the only voter. Catch-up was 8% of its profile.

## The rules, and what else was considered

| Question | Chosen | Not built |
|---|---|---|
| How classes share | Strict order. After a step, a class is owed another once the step's time, divided by its floor, has passed | Weights. Each new payment causes several times its own cost in consensus, so any weight that is not tiny lets in more than can be finished |
| Where probes rank | Above SQL, so that a crowded leader says so at once, and the device then refuses its own callers | Below it. Each voter would drop different probes, and a payment needs two of them answered |
| A busy strand in a long line | Its step may last a quarter of what it has waited | A millisecond in each round, as before, gives it 100 payments a second when a round takes 100 ms |
| Feeds | Two tasks. Readers are fed as payments are, since their transactions may be waiting. The rest get spare time, a millisecond at once | One task whose class changes. One reader would lift a strand's 150 other subscribers too |
| A subscriber that must wait | It is told `sending`, which every release already backs off from | Silence, after which it probes all voters and subscribes elsewhere |
| A copy that must wait | No transfer begins while turns take 100 ms. The refused come back 5 ms apart, and those that have begun go on | A queue. A receiver asks a second donor after 400 ms |
| One core | Spare work pauses after 4 ms | Go looks for packets only on an idle core, or every 10 ms. This is from its source, and was not measured |

Subscribers of different slots now share a span's packed entries, and a leap is encoded once in each step, and not for each receiver. **Feeds are no cheaper for it** that we could measure: 14% of the host before and after, at the usual load.
Two thirds of their time is deflating runs. Their bytes are unchanged, so the target of 7 kB is as far off as it was.

## The ceiling: not lifted

The same host on two cores, with `--phases x6,x12 --without sizes`, shows the ceiling: steps wait, and cores are idle. Each row is one run at 1,470 payments a second, and has whatever else had landed meanwhile.

| Build | Answered, %; goodput | Unused, % | Of the two cores by the kernel, %: idle; waiting for the disk | Share of the time in a sync; threads waiting for a core |
|---|---|--:|---|---|
| Before | 82.2; 1,039 | 20 | 10; 4 | 0.29; 0.19 |
| The classes, and the mesh's mailbox | 99.6; 1,408 | 16 | 6; 8 | 0.28; 0.15 |
| And every sync hands its processor over (5a7b8164), with letters and seals | 98.6; 1,428 | 15 | 13; 1 | 0.88; 0.85 |

**We guessed that syncs were the ceiling.** A thread keeps its processor through a system call until the runtime's monitor takes it, and the second row's cores did wait for the disk.
Handing it over first gained 5% in `BenchmarkWorkBesideSyncs` on two cores: 53.5 to 54.1 µs a step, against 56.4 to 58.2. But the host only turned that wait into idleness, and at half the load its median rose from 165 to 214 ms. So that is reverted.
Threads then waited for a core while one was idle, which points at where the kernel wakes them. That is the next thing to look at, with a trace of the scheduler.

**The loop's own lock.** In a slice at three times the peak, with 30% of the time stolen, twelve goroutines on average waited for it. Every message kicks the task that writes packets, and a runner that waited for the lock was taken for a stuck step, and replaced.
A repeated kick now takes no lock: 31 ns against 135 on two cores, in `BenchmarkRepeatedKicks`. A runner whose step has returned is no longer replaced. Neither has been run in a slice.

The task that writes packets is still one task, and takes 30 to 48% of the loop's time in a slice's overloads.

## What stays

| | Why |
|---|---|
| The donor's workers, and the handshakes' own share of the time | Gone. Both ask for turns. With four calls in a turn, a busy host answered 64 of the 100 that its test demands, so a turn lasts 2 ms |
| The node's door | It is now the line of the `arrivals` class, and has lost its two rates. Its ranks stay, since [a crowd of readers starves without them](busy-voters.md) |
| The leader's intake | It also sees a line for the disk or a follower, which the loop can't. We tried having it refuse once the line for a core had stood at 100 ms, in the commit before "Revert turning payers away by the line for a core". Its one run had a goodput of 494 and 57 in the two overloads, but 14 and 24% of its time was stolen. So it is unproved, and worth another run |
| The HTTP gate | Its queue is Go's list of ready sockets, which no class of the loop can see. [Its figures](api-admission.md#a-gate-before-package-http) are 16% without it and about 40% with it, and were not measured again |

So peers still say "busy" in several ways, and there is no single refusal yet.

## Slow commits

The leader notes when each transaction arrived, began and had run, and when its batch was cut and committed. It doesn't wait for its own disk if two followers are quicker, so `disk` is what a sync of its log took at the time, and `quorum` is the rest.
The list is the node's and not the tenure's, since an idle strand is closed long before anyone asks. It shows who paid and when, so a member who is no admin sees only its own.

## What went wrong

- **The door's floor flooded a host of one core.** A turn of the door costs nearly nothing, so it was owed one every 10 ms, and let in four each time. At twice its capacity, the model's host finished 87 payments of 2,500 within a second.
  `TestAHostThatIsOfferedTwiceItsCapacityGoesOnFinishingPayments` showed that only under the race detector, which gives it one core. The door now lets in one while the loop is behind. The slices were measured before this.
- A source that was reopened never fed its subscribers, since "no time" had come to mean "never" where it had meant "now". `TestADormantStrandKeepsItsSubscribers` found it.
- Closing a strand waited for its feed's last step, and so for spare time, while payments waited for the strand. A task that is being closed now goes first.
- A second reader found that a returning voter's copy stood in the line of feeds, so each request waited a whole round. For 5 MB on the virtual clock, 0.8 s became 37 s behind a line of 3 s, and it had not ended after three minutes behind one of 12 s. A storage device's join fared alike.
  In a class of their own both take about a second behind either. That class comes after feeds, so that a large copy doesn't cut those to their floor. (`TestACrowdsFeedsKeepNoVoterFromItsCopy`)
  Behind the same lines, reading one's own writes, a woken phone's fresh read, a removal's way to members and closing a node each took under a second.

`TestALeaderWithASlowLinkSoonCostsPaymentsNothing/30_kB_a_second` failed 1 run of 195 before the change to kicks, and 2 of 140 after it. [Its causes](flaky-tests.md#a-leader-on-30-kb-a-second) lay elsewhere.
