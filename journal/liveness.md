# Slow is not dead

**Decision:** Raft is never ticked. One judge for each node pings silent peers, voters stand in a fixed order, and a node runs 32 elections at a time.

## The problem

At ae54dc6, `tallyfield` collapsed at its peak load with voters sending 20,000 election messages a second, and every server alive. Each strand judged its leader for itself. Earlier runs had
added a vigil, nudges, a word to rest, chasing, and three ways of stretching Raft's clock. All of them put an election off, and none ruled it out: after 5 s a follower stood anyway,
whether or not it could hear anyone, and so did thousands of others. Every late entry also drew heartbeats, which joined the queue that had made it late.

## What replaced them

| Question | Who answers | How |
|---|---|---|
| Is that node alive? | The node, once for all strands | Any packet says yes. Three unanswered pings say no. Pings are counted and time is not, so a node that was paused blames nobody |
| Is this answer lost, or late? | The node | Late, as long as that peer is still answering messages that were sent before it |
| Who stands? | Each voter alike | By a hash of strand, term and seat, and only while a majority is not dead |
| When? | The node | 32 at a time, by recent appends. The limit is on elections under way, so the pace falls by itself when they are slow |

A group has one timer, which does whatever is due. Four durations steer it, and a test asserts how they relate.

## Measured

All on the virtual clock, with four servers, 40 ms between them, and a queue at each (`internal/commit/consensus/fleet_test.go`). Each row adds to the last.

2,000 strands take 3,600 payments at twice the servers' capacity. Payers wake every voter each half second, and the estimate of delay never learns of the queue:

| Design | Appends | Heartbeats and pings | Votes | Longest wait |
|---|---|---|---|---|
| Ask again after a second, doubling | 23,422 | 17,381 | 0 | 4.7 s |
| Ask only once the peer has answered something later | 21,744 | 0 | 0 | 2.5 s |

The first row was meant to be the design. Its back-off looked gentle, and still doubled the wait. Any timeout is a guess at the queue; the order of answers is a measurement of it.

A server with 2,500 of 3,333 strands dies, and all 834 that it led are wanted at once:

| Design | Busy strands | Strands led elsewhere | The last | Terms used |
|---|---|---|---|---|
| Ordered, and paced | 720 ms | 60 ms, as when calm | Over a minute | Up to 4 |
| And of two that stand together, the later in the order gives way | 720 ms | 60 ms | 1.8 s | 1 each |

The pace had undone the order: both survivors queued the same strands, reached them at the same moment, granted each other's pre-votes and split the vote.

At full size, 20 to 36 strands a second still changed their leaders for half a minute after an overload, with every server alive. Packets had really been lost, so followers had rightly given their leaders up.
But once the network was back they went on to elect each other, which was quicker than the leader's answer. A follower now asks a lost leader whose node is heard again before it stands or votes.
After a blackout of 4 s, 181 of 400 strands had changed their leaders, and now none does. It has not been run at full size since.

On real processes and broadband, commits resumed 714 to 840 ms after the leader of a busy strand was killed or went silent, in 16 trials of `strandlab faults`.
In another run on the same busy machine, three silent leaders took 925 to 1,006 ms, and the cause was not found. At ae54dc6 the worst was 980.

## Other options

| Option | Why not |
|---|---|
| Elect all of a dead server's strands unasked | It spares the first payment in each about 120 ms, and turns every false alarm into 800 elections |
| Keep Raft's random timeouts, and only withhold ticks | That was ae54dc6. Raft's clock can't be set back, and the draw alone is up to 400 ms of the second |
| Constant pings between voters | An idle server must be silent |
| No question at all while the node is heard | A strand whose disk read hangs, or that failed to open, would keep its lead for ever |

## What it costs

A lost message is now sent again after a second if its receiver is otherwise heard, where it was 125 ms to a second. The network mends loss itself, so that takes a restart or a full inbox.

Testing it turned up a fault of another kind. A voter that is rolled back unseen can vote twice in a term, and then two logs agree in every index and term but not in content. Raft can't see that, so each append now names the leader's checksum.

## Four faults that new seeds found

Each was one seed in a thousand or so of `strandlab sim`, and now has a test that failed before its fix.

| Fault | Cause | Fix |
|---|---|---|
| No election for 19 s, with three of four voters healthy | A former leader could send but not hear. It was judged dead between its pings, which restarted each follower's count of unanswered questions, so some follower was always waiting for it | The count stands through such gaps |
| Payments were refused for a full disk while the others had room | A resting leader looks at its disk only when a probe wakes it, and a device that has just heard from it sends none | A refusal wakes it. The first payments may still be refused, until the handover a quarter of a second later |
| An idle strand never fell silent | A leader that was removed while cut off kept calling a member, which ignores a device with no seat | After five idle minutes of that, it probes the other voters |
| A leader with a hung disk kept the lead | No answer reached its group, as when the strand's inbox waits for the disk. So it saw no heir, and its calls kept the followers loyal. We did not find what the inbox was waiting in | With a hung disk and no heir for 2 s, it steps down |
