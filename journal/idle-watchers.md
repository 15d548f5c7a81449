# A live query on an idle strand

**Decision:** the leader feeds a watcher, and the other voters stand by. The watcher then asks every 30 s, where it asked every 2.

## The problem

A watcher couldn't tell an idle strand from a dead source, so it asked every 2 s, and its source asked the other voters every 15. 2,500 idle live queries cost the hosts 0.27 of a core, and the relay 460 kB/s.

## Options

| Option | Why not, or why |
|---|---|
| Just ask less often | Every failover would freeze live queries for that long |
| One check for each pair of nodes, with a digest of their subscriptions | It would flatter the lab, whose devices watch 50 strands each. A real phone watches one, and would gain nothing. Not built |
| Voters store their subscriptions | The only way to send nothing at all, at a disk write for each live query. Not built |
| **Whoever has news does the work** | While nothing commits, no failure matters. A commit is either the source's, which calls again if the device stays silent, or of a later term, which the other voters each tell once |

Their word is only a reason to probe, so it needs no trust. The leader also has each commit first, so a watcher doesn't wait for a follower's notice.

## What it gains

An idle live query took 76 messages a minute, by arithmetic, and takes 8, of which 4 are shared by all the strand's watchers.
In one run of `density --subscribers --strands 500 --devices 10`, a fifth of the size, the relay sent 6.8 kB/s at rest, where a fifth of the old figure is 92. The hosts took 0.034 of a core against 0.054, with whatever they spend on no strand at all, which was not traced.

The source and the follower are now tasks of the node's loop, with no goroutine or runtime timer. That was not measured by itself.

## What it costs

- If every voter is killed and restarted, or the watcher's relay dies, a commit can take up to 30 s to show. It took about 4.
- If the leader is cut off and the others' word is lost too, it takes until the source's own check, once a minute. The first version left that check out for such watchers, and `TestFollowerLeavesAVoterThatSleptThroughItsRemoval` failed.
- The watcher of an only voter, or one that can't use the leader, still asks every 2 s.

`TestALiveQueryLeavesAVoterThatHasFallenBehind` now keeps its phone's subscriptions from the leader, which would otherwise feed it. Its faults and limit are the same.

## Left as it was

**Three paces.** One quick pace would remove few lines. At 2 ms a busy strand's watchers would get twice the messages, whose headers now outweigh a payment, and at 10 ms contended transactions would start from older snapshots. Neither was measured. An eighth of the subscriber's round trip is the rule to try, with `hammer --shape both`.

**An idle phone** uses 32 MB a month and 43 MB of memory (`idle-phone`, one run), against targets of 10 and 30. The traffic is its relay's keepalive: 179 bytes every 15 s. IP and UDP headers alone would be 9.7 MB at that rate, and the rate follows from leaving a dead relay within 20 s.
To meet both, a phone that has long been unused must give up being reachable, and be woken by a push. Three quarters of the memory is [the program's own file](garbage-collector.md#an-idle-phone).

**A run of entries** spends 36 bytes on framing each, of which 14 repeat the index, term and checksum of the one before. That is 7% of what a waking phone fetches.
