# Large rosters, and crowds of joiners

Forming a strand of 500 devices took minutes, and 1,800 joins at once nearly all failed. The figures below are single runs of a throwaway test: real nodes, three voters and
a relay in one process, on loopback and three cores. The phones therefore take the servers' processor, which is harsher than any real crowd.

## What a join cost

A profile of 200 joins put 36% of all time in `roster.Load`. Each join had a log entry of its own, since any change of roster ended its batch, and each replica then read every row again.
So forming a strand was cubic.

| Option | Why not, or why |
|---|---|
| Read the roster once for a run of entries | The states in between would have pages newer than their roster, and a sequencer may open on one |
| Put the changed rows in the entry | A second copy of the pages' contents, which could disagree with them |
| **Name the changed ids in the entry, and read those rows** | One query serves both ways of reading, and every test of an Op checks that they agree |
| **End a batch only after a change that takes something away** | Only a removal needs an exact place. Joins and invitations now share entries |

| | Before | After |
|---|---|---|
| 200 joins, 8 at a time | 20.4 s, and 37 s of processor | 11.7 s, and 21 s |
| 500 invitations | 2.0 s | 0.2–0.5 s |
| 500 joins, 48 at a time | 107 had joined after 81 s, and the rest had failed (other tests shared the cores) | All, in 74 s |
| 500 at once, without the copy | | All, in 9 s |

Every member that is online must still hear of every join, so the whole is quadratic. Each also still copies its roster's maps and lists its peers anew, which is linear in the roster:
a fifth of the time at 500 devices, or 0.05 s a device for the whole forming. A persistent map would remove two thirds of that, and change every use of the roster. It was not built.

## A herd

The allowance for strangers was the first suspect, but it had already been raised above 1,800. There were three other causes.

- A joiner gave up after 4 s, like a payment. A voter that is slow to answer looks exactly like one that is absent.
- Strangers had a line of 256 at the leader, which their own resends filled. Now it is as long as a member's, and holds one copy of each.
- Trying again at once kept the crowd a crowd, and the processor went on handshakes that were begun again.

| 1,800 at once, into 30 strands | Joined |
|---|---|
| One try | 190 |
| Tries for 20 s, at most a second apart | 128 |
| **Tries for 20 s, after random pauses of up to 2, 4, 8 and 10 s** | 1,799 |

The last row also has the single copies, and changes to the relay's admission that were made meanwhile, so the pauses don't earn all of it.

Patience ends at 20 s because a node promises an answer within 30. The price is that joining a strand that really has no majority now takes 24 s to fail, not 4.
When 2,963 devices in 11 processes formed 30 strands unpaced on the same three cores, 551 first tries still ran out of patience, and 783 had no copy within a minute.

## The doctor

It made a fresh read in each strand, which wakes the voters and opens SQLite, and did so in all of them even when asked about one. For a strand that is asleep on a voter it now
sends the probe that wakes nobody, and a majority's answers are enough. That wouldn't notice a strand that can't elect, so `doctor NAME` still reads.
