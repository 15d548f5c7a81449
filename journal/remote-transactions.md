# Paying from far behind

**The problem.** A phone that reads its balance before it pays needed a current replica. Of 40 phones that woke 100 MB behind a busy strand, 33 to 39% were answered within 5 s. The target is a p99 of 300 ms from 1 GB behind.
On broadband a read index takes 60 ms, a query on a voter 60, and a commit 100. That leaves room for one more round trip, and a payment has four statements.

## Where the statements run

| Option | Why not, or why |
|---|---|
| Fetch pages on demand | A round trip for each level of each B-tree |
| Send all the statements so far each time, as remote views did | The voter keeps nothing, but the cost is quadratic, and in a busy strand the earlier answers keep changing |
| Guess the writes' row counts on the old replica | It shows a stale answer to a client that may then roll back |
| **A session on the voter, and the record on the device** | One snapshot, and linear cost |

Since the device holds the record, the commit is the usual one, and a session is only a cache. If it is evicted, expires or dies with its voter, any voter replays the record and goes on. So its limits can be tight: 128 a node, 8 MB each, 10 s.
The same replay lets a local transaction [move to a later chain](committed-reads.md).

The device's read index goes only to the leader that its voters named. Any other voter gets its own, since an index alone doesn't prove that a replica is on the same history.

## Saving the writes' round trips

A recorded program may now end in *open* steps, which the leader runs as in a one-shot program. A Hrana batch that ends in `COMMIT` sends its writes so. `Update` goes further, and tells its function that a write with no `RETURNING` has succeeded
before it has run. Asking for its row count, or running a query, sends it first. If it fails, the function runs again with nothing deferred. That is sound only because `Update` repeats, and it is off under a key, which would keep the first rejection.

Our first plan was to record such a write with the digest of a success. That needs no new format, but a row count asked for after the commit would have had no value.

## When to leave the replica

A woken phone doesn't know how far behind it is until the read index comes. With over 256 entries missing it waits 12 ms, for entries that may be arriving already, and otherwise one commit's time.
`Update` starts on the old replica meanwhile. If it read only guards it is sent as it is, and usually commits in 160 ms. If it read a value, it is dropped unsent when the index comes.

That last rule failed at first: Go's median was 432 ms against 320 to 331 for the others. The lab's phones had a balance of 0, which looked like a guard's "no". A table's column now always counts as a value.

## Results

`strandlab cold behind --phones 50`, with 1 GB missed and 400 payments a second beside it, on 32 quiet cores at `bbfe3d9`. With 50 phones for each interface, the p99 is the slowest.

| Seed | Go | `mobile` | HTTP | The busy members' p99 |
|---|---|---|---|---|
| 1 | 245 ms | 246 | 246 | 110 |
| 2 | 250 | 251 | 251 | 113 |
| 3 | 249 | 248 | 249 | 111 |

The floor is 220. Two things are not in that figure, and follow from the round trips, not from a run:

- **A client that sends each write by itself pays 60 ms for each,** as `database/sql` does, and libSQL's `execute()`. Its reply must hold the row count. One write then takes about 305 ms, and three 425.
  Sending the first query beside the read index would save 70, but before the voters have answered a phone can't know that it needs to.
- **Nobody pays these phones while they pay.** A credit in the 100 ms between the voter's snapshot and the commit costs a retry of 160 to 220 ms. An account that gets more than one credit in 10 s has that in its p99, however current its replica.

## No copy at all

The same path serves a device with no replica. What it lacked was the roster, for its relays, its discovery keys and the admins who may recover the strand. It keeps an outline of just those, and renews that when it is talking to the voters anyway.
Dropping a copy closes the strand and opens it again, with a mark that has the opening finish the deletion. Emptying a live replica in place would have raced with every open snapshot.

## A read that conflicted

In a fault run of 30 minutes a phone's fresh read failed with `conflict`. The record was gone, so we listed every way in which that code could reach a transaction that had written nothing.

| Path | Now |
|---|---|
| A read of several statements on a phone with no copy loses its session, and the replay on another snapshot differs. The run drops phones' copies and kills voters, so this is our guess for its failure | `snapshot_expired`. It is still `conflict` once the transaction writes, since its commit would have said so |
| `CommitWith` on a voter sent its last statements to the leader, even if all were queries | They run in the session |
| The command line's client took `STREAM_EXPIRED`, after a restart or two idle minutes, for a conflict | `snapshot_expired` |
| `Query` found a copy, which was dropped before it began | It goes through `View`, which begins again |
| A reader that waited in line is replayed on its own snapshot, and differs. We know of no statement that does | `snapshot_expired` |

A local snapshot that expired was reported as `internal`, and has the same code now. Making it a kind of conflict would have kept applications' retry loops working,
but "a read never conflicts" is easier to rely on. Keeping the snapshot on a second voter would hide the failure, at twice the cost of every remote read.

## A middling gap was the slowest

`strandlab cold behind --behind 0 --rate 1 --phones 30` wakes phones that have missed under 200 entries. They did worse than those a gigabyte behind. These are single runs on 8 cores, over all three interfaces.

| Step | p50 | p99 |
|---|---|---|
| Subscribing at once, and waiting a commit's time for the entries | 336–342 ms | 391–466 |
| Going to a voter if they don't come with the read index | 328 | 351–362 |
| And small statements take the urgent lane (`39e21b5`) | 246–249 | 251–255 |
| The same with `--phones 4`, where the entries fit the first flight | 196–199 | 200–274 |

The entries needed three round trips of a new window. The second step gained little because the voter's answer travelled in the feed's lane, behind those very entries.
A gap now counts as long from 48 entries, not 256. The last row misses 160 ms because 10 kB arrives 10 to 20 ms after the read index, probably through pacing.

## What bounds a write that is sent alone

Its reply must say whether it succeeded, and on the default URL that may rest only on fresh data, which only a voter has. So each costs a round trip, and three such writes make a payment of about 425 ms. We found no way round that, and built none of these:

| Option | Why not |
|---|---|
| Say that it succeeded, as `Update` does | A client that doesn't run again would be told something false |
| Run it on the old replica | The same, whenever the balance has changed |
| Send the pages that the query read along with its answer | The insert needs leaves of three indexes that nobody can foresee |
| Send the first query with the probe | It saves 70 ms once, which leaves 355, and every woken phone would have the leader run SQL |

## A position that went back after fetching a copy

A fault run had a fresh read run on a voter at 42044, while `FetchCopy` fixed the copy's floor at 42043. The next stale read went back by one. A floor raised by each such read could have left the new copy unreadable in an outage.
So a read that finds, once it is answered, that a copy has been asked for now reads that copy. A transaction that is already open on a voter is not covered, and is stamped remote.

## Paying by a default BEGIN

A default transaction still waited for the whole copy, even if nothing that it read had changed. It must show only fresh data, and nothing that a later stale read could go back on. An answer that a voter and the old replica both give is both.

| Option | Why not, or why |
|---|---|
| Run it on the replica, and have a voter replay the record after each statement | The cost is quadratic. Each replay is at another position, so a busy row that was read early conflicts in the middle. After a wait it must move to a new snapshot, and can conflict again |
| Run it on the replica, with a session on a voter as its check | Batches, writes that travel with the commit, lost sessions and row ids would each be written a second time |
| **Run it on a voter, with a twin on the old replica as its check** | Kept. All of that exists for devices with no copy. After a wait it still has the voter's snapshot, so only its commit can conflict |

Only the last was built. The twin shares the time and the seed, and the two records are compared byte for byte.

- **Row ids are not compared.** In a ledger with automatic ids they always differ, and Hrana shows every one, so nobody could have paid. One that is read back by a query is compared like any value.
- **The first statement races the replica,** or a phone that is 20 ms short would wait a round trip. Later ones move to the replica once it has caught up.
- **Read-only transactions still wait.** Programs compare a fresh read's position with those of commits.

With `cold behind --local --unpaid --behind 100 --phones 30` on three seeds, the medians were 176 to 181 ms in Go, 236 to 247 over HTTP and 425 to 430 through `mobile`. Go's `Update` is optimistic, and gained nothing.
`mobile` sends each of three writes alone. Taking those to succeed would save 180 ms, but a row count that is asked for later would then need the same check, and we left that.

Two checks changed. `TestNoDefaultTransactionIsAheadOfTheNextStaleRead` now takes `catching_up` from the statement and not from `BEGIN`. And the lab's checker no longer judges a `Behind` answer's freshness by its position: what it showed must hold both there and in some state during the request.

### What a review found

Another model found no stale answer, and none ahead of the replica, through lost sessions, savepoints, descriptions and keys. It found transactions that had worked on the replica, and now failed.

| Fault | Now |
|---|---|
| A pause of 10 s lost the voter's snapshot, and a reader got `snapshot_expired` | The device keeps the session alive for two minutes |
| A seventeenth open transaction evicted the first one's session | Only eight go to a voter, and the rest wait |
| A later statement met the voter's limit on time | It waits for the replica and runs there. That was shown once on a real clock with a lowered limit. No test keeps it, since a virtual clock stands still in SQL |
| `Describe` on a transaction that had ended waited 12 s again | It fails at once |
| By reading: if the copy was dropped during the first statement, that failed but stayed in the record | The transaction ends |
| `mobile` had no `Behind`, so an old position passed for a fresh one | It has |

Left as they are: a first statement that loses its race leaves a session on the voter for 10 s, and a conflict from behind doesn't count towards forming chains.
