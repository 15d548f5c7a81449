# Named durations

**The problem.** The product had 252 named durations in 31 packages, and only the transport's and Raft's had a test of how they relate. One of the first release's
faults came from three that were in conflict. The aim was under 126. **It was missed: there are 232,** of which 208 have a value of their own (236 before), and the rest are derived.

They are counted with the type checker: every constant of type `time.Duration`, local and derived ones too, outside tests, the lab and the examples, as built for Linux.

## What was done

Each was listed with its comment and its uses, and sorted by the question that it answers. Where several packages had answered the same question, the answer moved to `timing/base.go`.

| Question | Constants | Now |
|---|---|---|
| How long does a running peer get to answer? | 8, of 2 or 3 s | `Answer` |
| How soon is a failure tried again? | 17, from 100 ms to a minute | `FirstRetry`, and three limits that depend on who waits |
| How long may a queue be, and a refused caller stay away? | 8, in the API, the courier and the leader | `QueueTarget`, two multiples of it, and `StayAway` |
| How long does a caller wait? | 12 | `Search`, `Patience`, and two multiples of that |
| How long is a sign of use or load believed? | 6 | `InUse`, `LoadMemory` |
| How often is something polled, swept or reported? | 12 | `Poll`, `Progress`, `Sweep`, `Rarely` |

The two steps removed 26 and 21 names, net. Other work at the same time added the difference. Eight values moved, none by more than a factor of 2.5.
Tests in twelve packages now hold over 70 relations, each with its reason. All held when they were written.

One was merged wrongly, and found on reading the change again: a leader's reminder to its followers was a minute, as the pace of a repeated log line is, and had been given that name.
Equal values are no evidence of equal meaning.

## Why not 126

| Way | Gives | Why not |
|---|---|---|
| Write derived values at their uses, as `Search*3/2` | About 20 fewer | The name is where the reason is written, and what a test can refer to |
| A ladder of general values, such as Short, Medium and Long | Under 50 | Tuning the feed would then change catch-up. The count would fall, and the number of decisions would not |
| Remove mechanisms | The only real gain | Those with the most are catch-up's admission (24), the feed's paces (15) and contention (10). Each meets a measured target, and no simpler design was built that does |

About a tenth of those left are no timers, but stated limits and lifetimes, such as a key's 30 days. A better measure of the risk is how many durations can act on one
payment, and whether a test orders them. No mechanism was removed for the sake of this count.

## What can't end in 30 s

The manual once excepted seven kinds of request by name, with no bound. These are the reasons that hold.

- **Bytes.** A strand may have 8 GiB, and a write 32 MiB. A copy, an import, an export, a restore and a recovery each read or send all of a strand, which in 30 s would take 286 MB a second of every link and disk on the way. A write of 32 MiB takes over four minutes at 1 Mbit a second. An earlier answer could only be a refusal of work that would succeed, or a doubt, and a caller who prefers that sets a deadline.
- **A change of the schema** may rewrite or index every row, so its processor time grows with the table. Its limit of 2 minutes is a choice, but any limit of under 30 s would leave large tables unalterable.
- **A silent storage device** in a recovery. One that is running may say nothing for as long as its relay waits before it forgets a connection, which is a minute. Until then, it and a dead one look the same from everywhere. So a recovery that ends sooner has either passed over a device that may hold commits, or refused and must be begun again, which [taught admins to say `--lost`](consent.md).

A stream, and a wait for a verdict or a copy, ask to wait.

A tester upheld the argument for bytes. It covers neither the wait for memory nor `histories`, and the 2 minutes and 75 s are choices.
