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

## A census of one strand

A host of Payday has 1.1 GB alive, against a target of 0.7, and we took its strands to be mostly closed. **That was a wrong guess.** Each is paid about every 22 s and lingers for five minutes, so by arithmetic nearly all are open.
In a profile of a full-size slice, opening took 1.7% of the host's time, and folding 0.7%.

These are three nodes on the simulated network, with 61 strands of 23 devices, and a heap profile of every allocation. Pages, SQLite and the mesh are left out. A payer's share is not wholly, so the bytes are a little high.

| One strand on one host | Before | After 168990e8 |
|---|---|---|
| Closed: kB; objects | 15.2; 77 | 15.8; 78 |
| Open, before any payment: kB; objects | 36.1; 304 | 35.5; 289 |
| Opening it: kB allocated; allocations | 32.6; 352 | 28.0; 325 |
| Opening it: µs of processor, the medians of three alternate runs | 113, 143, 148 | 113, 123, 130 |

A closed strand now keeps its list of devices, of 0.8 kB. A real mesh had its own copy of that, and now shares this one. So, by reading, on a real host a closed strand is as large as before, and an open one 1.3 kB smaller.
The other changes were a joiner that is made when it is needed, a worker that guards its own runs, and no list of whole devices to find the seats. They were not measured apart. **Together they are about 1% of Payday's heap.**

Of a closed strand, the roster is 5.3 kB, the index of its log 2.3, the membership 1.9 and the page file's record 1.2. The nine `Dormant` types together are under 1.
What opening adds has no large part: the courier is 2.8 kB, Raft 2.7, the outbox 2.1, the chain of voters about 2, and locks and tasks 1 each.

| Considered | Why it was not built |
|---|---|
| Counted references, again | The conditions and their methods are about 100 lines, and not 700. One of them finds any waiter on the replica, whoever wrote it. With references, each such wait would need its own, and one that lacked it would hang |
| One record in place of the nine types | It would move their fields, and make private ones public. It would save no memory |
| Folding a strand while its pages linger | It would free about 200 MB. But most payments would then open and fold it on three hosts, which by arithmetic is 0.4 to 0.5 ms more, where the whole target is 1.8 |
| Making the courier and the outbox only when a host uses them | About 5 kB of 36. The router, the steward and every answer from a voter touch them, and opening an outbox can fail. It is the next thing to try |

## What could not be deleted

The product was to fall from 153,000 lines to under 148,000, with its behaviour unchanged. **This search found about 40.**

- `deadcode` found only helpers of tests, and a function of the browser's. A count of each name's uses found two fields and a method that nothing read, and a third field that remains.
- No run of five lines is repeated word for word, but for five of under a dozen lines. A helper for the longest was as long as the copies.
- The quarantine's screen also guards objects that wait for an admin, so mending them once can't replace it. The HTTP gate has [its measurement](api-admission.md#a-gate-before-package-http).
- Import and export use the engine's functions, checks and quarantine by their private names, and restore and undo run inside its connection. Moving them would export those, and delete nothing.
- [Level 3's exceptions](levels.md#level-4s-form) were 35 lines.

So the cap can be met only by giving up features.
