# A live query on an idle strand

**Decision:** the leader feeds a watcher, the voters stand by with its name on their disks, and it keeps a place at a second relay. It then asks every 30 s, where it asked every 2.

## The problem

A watcher couldn't tell an idle strand from a dead source, so it asked every 2 s, and its source asked the other voters every 15. 2,500 idle live queries cost the hosts 0.27 of a core, and the relay 460 kB/s.

## Options

| Option | Why not, or why |
|---|---|
| Just ask less often | Every failover would freeze live queries for that long |
| One check for each pair of nodes, with a digest of their subscriptions | It would flatter the lab, whose devices watch 50 strands each. A real phone watches one, and would gain nothing. Not built |
| Voters store their subscriptions | The only way to send nothing at all, at a disk write for each live query. They now store just the names of watchers that have been idle for 10 s |
| **Whoever has news does the work** | While nothing commits, no failure matters. A commit is either the source's, which calls again if the device stays silent, or of a later term, of which the voters that stand by tell it |

The leader also has each commit first, so a watcher doesn't wait for a follower's notice.

## What it gains

An idle live query took 76 messages a minute, by arithmetic, and takes 8, of which 4 are shared by all the strand's watchers.
In the first version's one run of `density --subscribers --strands 500 --devices 10`, a fifth of the size, the relay sent 6.8 kB/s at rest, where a fifth of the old figure is 92. The hosts took 0.034 of a core against 0.054, with whatever they spend on no strand at all, which was not traced.

The source and the follower are now tasks of the node's loop, with no goroutine or runtime timer. That was not measured by itself.

## The first version lagged

It (`bfafd69d`) kept standbys in memory, and told each once. A review measured how long a commit took to show, with real relays on the virtual clock (`TestAnIdlePayeeSoonSeesAPaymentAfterADeath`). Each is the worst of three moments, in seconds.

| | Asking every 2 s | First version | Now | What mends it |
|---|--:|--:|--:|---|
| The voters lose power in turn | 1.0 | 28.5 | 0.2 | A voter saves its watchers before it answers them. A watcher rests only once half have answered, so every majority has one |
| All at once | 1.1 | 15.5 | 0.4 | The same, which also covers an only voter's watchers |
| Its relay dies | 0.1 | 8.2 | 1.1 | A standby reservation |

The first two columns had a phone for payer, which is slower to notice a fault than the voter that pays now, and so flatters them. With the standby reservation and quick pings taken out, today's test gives up to 19 s.

Four more holes:

- **A leader that was cut off could cover a watcher for ever,** since its claim named no term. It does now. A watcher that has had a timeout also asks the voters again, as it may have missed their word.
- **The news of a term was sent once.** It is now repeated each second until the device is heard, for 30 s.
- **Any packet from the device passed for delivery,** though the network had given the entry up: 28 s. A path now says when that last happened.
- **A voter looks ever more seldom for a phone that a restarted relay has forgotten:** up to 6 s more. The phone now sends its voters one probe as it returns.

The first version also left the source's own check out for covered watchers, and `TestFollowerLeavesAVoterThatSleptThroughItsRemoval` failed.

## A leader could die with the news

A second review broke "while nothing commits, no failure matters". A commit that has yet to reach the watcher is lost with its leader, and an idle strand then elects nobody, so there is no new term to tell of.
With the watcher out of reach for half a second, a payment took 27.3 s to show (`TestAnIdlePayeeSoonSeesAPaymentThatItsLeaderCouldNotDeliver`, whose limit is 5 s).

The voters that stand by now also call if the leader's node is silent for 2 s within 30 s of a commit. Hosts hear each other all the time, so they send nothing more.
Calling after every commit would triple a watcher's messages there too, and a leader that asked the others for help could die before asking. Neither was built.

## Two more ways to lag

Both had been read, and not tested. Both were real.

| Fault | Lag before; after | Rule |
|---|---|---|
| An entry is lost after a packet of the device's has crossed it | Until the next check; 1.3 s after the device hears again | News has arrived only when the network has had it acknowledged |
| The leader loses the watcher's two relays, while the other voters hear it | 23.6; 2 s | A leader whose watcher is silent for a second asks the others to call |

A second reader found no fault in `Follower.watched`. It is set under the same lock that a new live query takes after registering, so either the plan sees the query, or the query kicks the task.

## What it costs

- **With one relay, nothing but the device's own packets can show that it has restarted.** So it pings every 3 s, for all its strands together, and the hosts see none of that. [Its packets](earlier-figures.md#figures) are about a third of the 58 a minute that asking took, and with several relays a quarter.
- An idle watcher takes a second reservation, and costs each voter a sync as it comes and one as it goes.
- A watcher still asks every 2 s if it can't use the leader, if a restart has left an idle strand with none, or if the voters have 4,096 others or full disks.
- Voters that share no busy strand fall silent after each run of commits, so each follower then sends each watcher one word. That was not measured.

`TestALiveQueryLeavesAVoterThatHasFallenBehind` now keeps its phone's subscriptions from the leader, which would otherwise feed it. Its faults and limit are the same.

## Left as it was

Later entries took up [the paces and runs](relays-bytes.md), and [the idle phone](idle-phone.md).

**Three paces.** One quick pace would remove few lines. At 2 ms a busy strand's watchers would get twice the messages, whose headers now outweigh a payment, and at 10 ms contended transactions would start from older snapshots. Neither was measured. An eighth of the subscriber's round trip is the rule to try, with `hammer --shape both`.

**An idle phone** [misses its targets](earlier-figures.md#figures) for traffic and memory. The traffic is its relay's keepalive: 179 bytes every 15 s. IP and UDP headers alone would be 9.7 MB at that rate, and the rate follows from leaving a dead relay within 20 s.
To meet both, a phone that has long been unused must give up being reachable, and be woken by a push. Three quarters of the memory is [the program's own file](garbage-collector.md#an-idle-phone).

**A run of entries** spends 36 bytes on framing each, of which 14 repeat the index, term and checksum of the one before. That is 7% of what a waking phone fetches.
