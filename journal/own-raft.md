# A Raft of our own

**Decision:** `consensus` implements Raft itself, in place of etcd's library. The messages and the log are as they were, and the library stays as a test's oracle.

Receiving was [the largest step](host-cost.md) of a payment. The library builds a `Ready` and five messages for each append, and keeps state that a group kept too.
A fast path beside it would have meant two owners of that state. Now a step changes the group's own fields, and writes straight to the log and the frame.

## The gain

This is 466cf17e beside its parent.

| | Library | Ours |
|---|--:|--:|
| Objects for a payment, on its payer and voters (`TestCostInMemory`) | 419 | 251 |
| ms for a payment at 400 a second | 2.27, 2.05, 1.88 | 1.86, 1.77, 1.75 |
| At 2,000 | 0.85, 0.85, 0.82 | 0.76, 0.74, 0.73 |
| Goodput at 5,000 | 92.8, 99.7, 94.1% | 100% in all three |
| Its p99, in ms | 5,000, 757, 5,000 | 178, 180, 185 |

Both used `density --quick --postgres=false --trial 0 --duration 6s`, with data in memory and no checkpoints.
The times are from one run of each with 1,000 strands, on cores of their own. The machine's load average was 68 for the library and 41 for ours, which flatters ours.
The last two rows are from three seeds with 2,500 strands, side by side on a quiet machine. A time limit let only two of those six audits end, both ours, and both clean.

## How it is checked

`TestRaftAgreesWithEtcdsLibraryAtEveryStep` gives both the same random events, and compares them after each. It found one mistake: an answer from a seat that has been removed must be ignored.

- It caught five of six planted mistakes. The sixth was to grant a vote while a leader is known.
- Half of its seeds compact the logs. It compares when a member is told to copy, and what the leader sends it afterwards.
- Two differences are meant: an acknowledgement beyond the log's end is ignored, and a leaver may second a candidate.

The library can't judge the rules for leavers. `TestNoCommitIsLostWhileSeatsComeAndGo` runs those under partitions, copies and crashes that undo applying, and demands one leader in a term and one commit at an index.
It passed 3,000 seeds, and caught two of four planted changes. The two that it missed let a leaver second a candidate among two voters, or a leader in its own term. The first is there for clones, which the test lacks.

Sending each append to only one follower was rejected without a trial, since a slow follower would then delay the payment.
