# Dormant strands

**Decision:** a node with over 256 strands open folds those that have been unused for 30 to 40 s into a small record. A message or a call opens the strand again from it.
**The target of 200 MB is missed, and a host whose strands were all open at once takes more than before.**

The record keeps what would cost a round trip or a promise to lose: the role in Raft, the tenure with its nonce and clock, subscribers, numbering, presence and the packed roster.
So waking needs no election. It took 130 to 300 µs on each host in the first version. A strand that keeps being written stays open, since its checkpoint is put off.
A watcher, a queued write or a lagging follower also keeps it open. Health checks and metrics don't wake it, but listing the strands does, and so do the probes of a fellow host that has restarted.

## Figures

`strandlab idle --strands 10000`, with data in memory, on a busy machine. The earlier release took 448 MB and 1.5% of a core, on another machine.

| The host | MB | Of a core |
|---|--:|--:|
| Started on existing data, in two runs | 212, 246 | 1.1, 0.7% |
| About a minute after making all its strands, in one run | **621** | 4.8% |
| In that run, after a fellow's restart under load; the fellow itself | **518**; 234 | 2.6% |

The records of strands that were open together lie scattered through the heap, which Go doesn't compact: a coarse profile of the 621 MB found about 200 alive.
At a start the node therefore folds every second while it opens one strand after another, which took it from 351 MB to 243. One run with that used 4% of a core and sent 220 kB in 30 s. We didn't trace it, and later runs didn't repeat the traffic.

## Less garbage while strands open

A dump of the heap showed which allocations keep each span from being returned. After a start, 95 MB were alive in 167 MB of spans. After making the strands, 106 were alive in 465, from over forty places, of which the worst pinned 30 MB. So no single record is to blame.
What is kept of a strand is scattered among the garbage of opening the others. So a node that is opening strands now collects after each hundred, if a fifth as much is garbage as is alive, and gives back 16 MB where it waited for up to 64.

| Three hosts that were started with 10,000 strands, once each | MB at rest | The most of three looks | Seconds of processor for the start |
|---|---|---|---|
| Before | 211 to 216 | 289 | 35 |
| `GOGC=20` | 177 to 184 | | 50 |
| **That rule** (02de994d) | 175 to 183 | 192 | 40 |

The two changes were not measured apart. Payments raise the allowance with their own garbage: in one restart beside 400 a second, their p99 was 6.5 ms.
A host that has just made its strands took **429 MB** and 2.5% of a core, and the worst had 402 MB and 0.9% after that restart. Thousands of its strands were open at once, so the target is still missed there.

Next we would copy each record into one slab without pointers, and answer a restarted fellow from the record.

## What testing found

`Config.FoldsAll` folds every idle strand. With it the node's tests found that an only voter's invitations ended, since the time from which it led was lost. That is now kept.
Subscriptions never lapse, so they had to be carried in the record, or no strand that a phone had read would have folded.

## One owner

A slot kept its strand's state in seven fields, which some thirty readers combined without a lock. While a strand was being reopened it was neither open nor dormant, so its pool briefly saw no guest there.
It is now one value that never changes, with a named phase, and the program checks each step (aa3724e6). A summary of the strand stays from the start of folding until it is open again. A host's work for guests has its own type.

**The plan was also to count references in place of the 13 conditions, and so delete 700 lines. That was not done, and the lines rose by about 100.**

- Messages and calls already hold the strand's scope, which counts them. Most of the other conditions are states, such as a follower that lags or a checkpoint that is put off. As references, each needs a take and a release at every change, where it is now one question. A forgotten take is the same bug as a forgotten condition.
- The nine `Dormant` types hold what only their packages can read, and each spares an election, a read of the disk or a new row. Only the roster's went, since it is [packed anyway](host-memory.md).
- Never folding would delete them all. But an open strand is about 330 objects, with no part above a tenth of those, so `idle` would miss its target again.
- An application's handle still holds no reference, and goes by its last use.
