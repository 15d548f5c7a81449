# The design's rules in one place

**The problem.** The manual had grown to 51,400 words, and much of it was mechanism that no user needs. A newcomer could not find the path of one payment among the timers.

**The choice.** Packing the same facts into fewer words makes riddles of them. So the manual now leaves the mechanism out, and [the architecture](../docs/architecture.md) traces one payment. The rules that it dropped are below, as they stood at the fourth release. The other entries give their reasons, and the code is the authority.

## Roles

`role.Next` picks one of six roles from the membership, the replica and the voters, and the strand's steward puts the device in it.

| Role | Entered when | Does |
|---|---|---|
| Joining | It has an unredeemed link | Redeems it |
| Copying | It has no database, a damaged one, one of another history, or one too far behind for the feed | Fetches the pages that differ, or the log if that is less. A sound old snapshot stays readable |
| Following | It has no seat | Applies a feed |
| Voting | Its seat is in the group | Runs Raft |
| Remote | It keeps no copy | Runs its SQL on the voters, and keeps an outline of the roster |
| Removed | The voters say so | Keeps what it has |

A seat belongs to one history of one disk. A voter that starts is **in doubt**, and doesn't vote, unless the machine's memory shows that its disk is as the last run left it (`witness`).
So is one whose folder was restored or copied, whose relays have lost its mark, or whose peers or relays have seen its disk further on. Either all the voters [answer its roll call](../docs/formats/protocol.md#disks-in-doubt),
or a majority of the others gives it a new seat, or its operator vouches for it. Any other error or panic only pauses that strand's voter, for up to 3 s at a time, and `status` says why.

## The loop

A node runs all its strands on one `loop`. A strand's inbox, sequencer, Raft group and feed have no goroutine or timer: each is one or more **tasks**, which do what is due and return. A **turn** goes like this:

1. The network's reader puts each message in its strand's bounded inbox. It never waits for a strand.
2. The loop runs every task that has work. Entries go into the log's memory, and messages into the network's queues.
3. The turn ends by asking the log's thread for one sync, and sending what has gathered. Small appends and acknowledgements for one voter share a **frame**, which has the node's stamp once. A busy follower of many strands keeps its syncs an eighth of a round trip apart, up to 5 ms.
4. When the sync is over, a later turn sends the votes and acknowledgements that waited for it.

The loop uses one goroutine, and another core only while tasks wait for over half a millisecond. A step that is about to read the disk or run long SQL **detaches**: it keeps its goroutine, and the turn goes on in another.
One that takes 2 ms without saying so is detached at the next message, or within 20 ms. So tasks may overlap, and short locks guard what they share.
While the loop is behind, probes wait at the node's **door**, so that commits finish before others begin.
After a panic in a task, its strand takes no further step or message. It is closed, and opens again a second later. Joins, copies, roll calls and remote SQL have goroutines of their own.

## The parts of a strand

`strand.Strand` only assembles these, and is what the node and the application call. Each part has its own state, starts from `local.Strand`, and is handed the other parts that it uses.

| Part | Holds | Uses |
|---|---|---|
| `local.Strand` | The replica, the membership, the courier, the device's own commits, and the lifetime of background work | |
| `follow.Feed`, `follow.Copier` | The subscription; the copy in progress | |
| `voting.Seat` | The Raft group, the sequencer, and roll calls | The role lock |
| `txn.RemoteClient` | Calls to voters, and the outline | |
| `txn.Submitter` | Transactions' ids, and the outbox | Feed |
| `localtxn.Reader` | Fresh and stale snapshots | Feed, copier, remote client, outbox |
| `localtxn.Manager`, `localtxn.Server` | The device's transactions on its replica; other devices' SQL | Reader, and for the first the submitter |
| `txn.Manager` | Where each interactive transaction runs | Submitter, remote client, `localtxn.Manager` |
| `roles` | The role lock, and which of feed and seat runs | Feed, seat |
| `circle`, `histories`, `Admission` | Who is where; moves between histories; links | `contact`, `recovery`, and the parts above |
| `steward`, `Router` | The task that the role calls for; nothing | Most of the above. Nothing uses them |

The role lock is held by whoever replaces the pages or changes who applies entries, for a whole copy if need be. It is taken before the circle's lock, and that before the membership's.

## The light device

`light.Device` belongs to one strand, and has its own key, sessions and outbox. It imports no SQLite, Pebble or Prometheus, builds for `GOOS=js`, and never votes. The lab uses it, and so does the [package for browsers](../web), with its records in IndexedDB.
It is assembled from the parts that a full device uses when it keeps no copy, and differs only at these interfaces:

| Interface | Full device | Light device |
|---|---|---|
| `kv.Disk` | `store` | Any `kv.Store` |
| `member.Keeper` | The replica and the witness | Only the membership's record |
| `txn.Copy`, `txn.OwnWrites` | `localtxn` | `txn.NoCopy` |

On any device with no copy, all of a strand's live queries travel as one remote read (`txn/live`). A voter holds that back for up to 15 s, until a result differs on its replica, and then answers it fresh, with only the results that have changed.

## Histories

Each recovery starts a **history** with its own name, and every message names its sender's. One that names a log index also gives the checksum there, so an index alone never proves a replica current.
A replica that differs has **diverged**: it answers nothing, saves a copy, and copies afresh. A copy of pages passes no checksums, so the pages also list the leaders' **tenures**, which show whether one state descends from another.

A device that makes a recovery, or follows one on its user's word, keeps a **notice** for the voters that were said to be lost (`arbiter`). If they return, they put it in their log as a transaction (`roster`).
That **closes** their history if the recovery lacks no commit, and everyone follows. Otherwise it **freezes** it until an admin chooses. If they **reject** it, the device halts until its user chooses.

## Slow leaders

While their strands have work, voters' nodes ping one another: one round for each 32 entries, and ten a second at most. An answer says how long its node's syncs and reads take, how late its timers are, and how its way to the relays is doing. Its own delay shows the rest.
A round in which a leader looks slow is followed by more, and so is a device's vain wait. Strands with the same voters share the rounds.

A follower challenges a leader that was clearly slower than itself in 12 recent rounds, or that loses clearly more packets. Each voter whose own rounds agree backs it, and it stands once those are a majority. The leader needn't help. A host of many hundreds of strands that is only behind with its work, as while it collects garbage, gets up to 48 rounds.
No figure is slow by itself, so the lead stays if all the voters are slow. A metered connection counts as a second of delay.
Slowness that begins with a surge of work is not held against the leader for 30 s, unless its disk is the cause or its processor is four times as slow. A host that has itself lately been about as far behind takes no strands.

Only strands that are in use move, and the smaller the gain, the fewer at a time. A leader that is amid a large write is left to finish, unless over 250 ms are to be gained.
A voter that has lost the lead counts as no better than it then was for 10 s, and for four times as long each further time. [The journal](slow-leaders.md) has the reasons.

## Pools

A [pool](../docs/pools.md) is a strand whose roster has a table of hosts. Each host commits a report to it now and then, and the table's own clock advances only by those. So all hosts share one judgement of who has failed, and a pool with no majority judges nobody.
After each report a host looks over its guests, and opens only those that need a **move**. It reads the guest and the pool fresh, and takes the next step: invite a host, wait for its vote, or dismiss one. No step is remembered, so either of the guest's other hosts can finish the move.
The guest's leader holds them all to the rules: at most four of the pool's hosts, none dismissed until three others vote, and none brought back that an admin removed.

## The disk

All strands' entries, terms and votes go to [one append-only log](../docs/formats/store.md#the-log). Adding to it never waits, and one thread writes and syncs whatever has gathered. When its oldest segment is retired, the entries that are still kept move to an archive in Pebble, beside the memberships and the outbox.

A commit changes pages in memory, and a checkpoint later writes them to the strand's own file. Superseded pages are used again once no snapshot can be reading them. A voter that doesn't lead advances only its position and checksum, and decodes up to 64 small entries together when someone needs the pages.

## Idle strands

Raft is never ticked, and there are no regular heartbeats. A leader sends an entry, and the news of its commit with the next entry or within 0.3 s. A follower that has a watcher or subscriber, or was read or written in the last 30 s, asks for the news and gets it at once. So do all after a fresh read or a change of members, and whenever they are no majority without the leader. A leader stays one while it is idle, so waking costs no election.

Liveness is judged once for each pair of nodes, and any packet counts. A node is pinged only while a busy strand or a waiting device depends on it, and is dead after three unanswered pings: half a second on broadband.
A follower keeps a leader whose node is heard, unless that says that it no longer leads, or answers nothing for the strand for 5 s while it answers later messages of others. So a slow network causes no elections, and no extra messages.
A member whose node has been dead for 4 s is sent no entries until it is heard again. The leader calls it after 15 s, less often as the strand stays idle, and at once if a commit waits for it.

Voters stand in an order that depends on the strand and term, and only while a majority lives. A leader whose node comes back before that is kept. Each term that elects nobody makes them wait longer, for slow disks. A node runs 32 elections at a time, the busiest strands first.
A leader hands over if its disk is full, or hangs while a majority's work, or its replica or sequencer can't work, and steps down if a majority is dead for 2 s while it has work, or after a follower has asked whether it leads.

After 15 to 30 s without use, the replica checkpoints and closes its file and SQLite connections. One that keeps being needed again puts a small checkpoint off until it has been unused for 90 s, or for 5 minutes if it is one of several voters. A leader borrows its SQLite connection for each batch, so strands with one schema share a few. The node keeps those for five minutes, in up to an eighth of its memory. An idle strand has no goroutine and, on a voter, no timer. A dead leader is noticed when someone next needs it.
A node with over 256 strands open **folds** those in which it votes, once they have rested and nothing has used them for 30 s. It closes each, and keeps its roster, its subscribers and who leads. The next message or call opens such a **dormant** strand again, with no election.
When a follower checks its feed, a voter that is applying nothing asks the others, at most once a minute, whether it still is one and how far they have got. It does so every 15 s while it or a subscriber is read stale, or is watched and not covered. One that stays behind their answer for 3 s feeds nobody, and catches up from them if it has readers and no leader. A voter that has had to refuse entries for lack of room feeds nobody, and is no part of a majority.

A device is fed as often as its use of the strand calls for:

| The strand is | New commits arrive |
|---|---|
| Watched, or being read: for 0.3 s after one read, up to 2 s in a spell of them, and 30 s after an old snapshot has held a transaction up | Within an eighth of a round trip. A watcher or such a transaction gets them from the leader |
| Read in the last 30 s | Within 1.2 s |
| Neither | In **editions** of about 64, which are 0.6 to 4.8 s apart. A device that writes gets the first of its own commits at once, and news of a quorum every 0.6 s |

A watcher checks its feed every 2 s. After five idle checks it asks to be **covered**: the voters save its name and tell it of each new term or of a commit whose leader falls silent, the leader feeds it, all of them call if it stays silent after a commit, and it holds a standby reservation. It then checks every 30 s.

A busy strand's editions come as **leaps**: the difference between two states, which all subscribers share, in place of the entries between them. A change of members goes at once to every device that is not dozing. The leader calls every member about a change of relays, for up to 20 minutes or until it answers.

After `Resume`, a strand **dozes** for 10 to 20 s, unless it is read or is due its check: it neither subscribes nor goes on with a copy. Writes don't end that.
A transaction that needs a read index subscribes to the last leader as it probes, and holds what comes until a majority has vouched for that voter. Each device checks all its idle strands together, every 20 minutes, at a moment that its id decides.

## The network

Three layers lie under `link`, and each does one thing. Most of their durations are in `timing`.

| Layer | Between | Does |
|---|---|---|
| Connection (`relayconn`, `hop`, `relay`) | A device and a relay | Admits the device, keeps its reservation, and tells whether the relay works. The first packet carries a credential and the first message. Nothing is resent here |
| Session (`session`) | Two devices | Encrypts, fragments, acknowledges, resends and paces. It outlasts sleep, a new address and a relay's death |
| Route (`mesh`) | | Chooses the relay, direct address or forwarding voter for a session's next packet |

A session that misses an acknowledgement resends one packet and pings its relay. It tries another relay only if that ping is late too, or after a second of silence, so a slow peer causes no dials.
A relay that was left counts as no better than it then was, which fades over minutes. A busy session then goes back to its first choice.
If no relay leads to a voter, one of its fellow voters forwards the sealed packets.
Resends after a timeout, repeated pings and tries of other relays draw on a budget for each device. Peers that have left four retries unanswered share a second one.

A device measures the delay and loss to each relay that it uses. When one becomes much worse than usual, and another is clearly better at the same moment, its sessions move, and it asks its peers to move theirs.
Each device picks by its own ranking, and nothing draws a session back. A connection whose UDP keeps losing much moves to TCP, if a trial shows that to lose little.

A search for a device asks its three likeliest relays in up to four lists. One that has failed widens if the strand has no majority, or is among voters: to that strand's list, to every relay in it, and for records to each relay in turn and to the secret that every invited device has. Storage has a reservation at each relay that has room, so any one will do.

The strands that have entries or feeds for one peer get equal shares of the session. Windows go by the rate that the path delivers, and catch-up allows itself the shortest queue, so it yields at any bottleneck. All of a node's catch-up also shares one budget, which shrinks when its live packets are delayed. A relay that can't keep up drops catch-up, then feeds, then the heaviest pairs, and then all but storage's packets.

## Slow or full

The leader says with each verdict how long the transaction queued and how long it took to commit. The rest of the wait is the way there and back.
A device limits what it has in flight by a **window**, and each part acts on that differently:

| Part of the wait | The window shrinks |
|---|---|
| The leader's queue | When it is over 100 to 150 ms |
| The commit | Never, however slow the disks or long the links between storage devices. If those links are full, the added wait counts as the way's |
| The way | When it has grown by 100 to 500 ms and the device offers over 1.5 times what it did before. When it has grown by a second, whatever the device offers |

Devices with the most in flight hold back first. A way that stays longer for a few seconds under a steady load, or was longer already when the load rose, counts as the usual one.

## Who is refused

A burst waits its turn, and so do a fixed number of callers that each wait for an answer, for up to 5 s. Half the time to a deadline, or 2.5 s of it, is kept for the verdict.
Before that, a transaction is refused only from a line that keeps growing. Callers that hang up count as still in it.

A pool of workers that is starting up makes such a line too. So a caller with over 5 s, or with no deadline, is refused from it only once two others have hung up or been refused within 4 s, or the leader says that two members are refusing theirs, or the line is too long to serve in 5 s.
Until it is clear which it is, the newest go first, and the others may wait 2.5 s.

| Where | A transaction waits | It is refused |
|---|---|---|
| On its device | For room in the window | Once the line has waited 400 ms and is still growing, or 200 ms if over 128 are in it. From then on, after 50 ms, or at once if the line is long enough to keep the window full |
| At the leader | For its member's turn. Members get equal shares of the leader's time, and strands equal shares of its cores | After 400 ms, or at once if its member's line has waited 200 ms. It goes back to its device's line if its caller has the time |
| At the leader's server, if its strand had nothing waiting | Behind the other strands | At its device's probe, once more strands have been waiting for half a second than the server answers in 400 ms, and over 16. That device refuses further tries itself for 0.5 to 1 s. A caller that has over 5 s waits on the device instead |
| At any voter whose loop is 10 ms behind | Its probe waits until the work under way has caught up. After 400 ms, the newest writers go first | It isn't: a probe is dropped after 4 s, and the call ends in `no_quorum` |

A device that the leader refuses halves its window, and sends nothing for as long as it is told. Once a caller has waited 2.5 s, or is known to be one of a fixed number, the leader takes its transaction in any case, and keeps it for up to 5 s.
A relay that can't keep up drops feeds before payments, and has waking devices wait before it lets them in. So after an overload, copies that nobody reads may lag for a while.
A migration is a pause and no overload: transactions wait for it until their deadlines.
