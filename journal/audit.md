# An audit of the finished system

A model that had written none of the code tried each documented interface as a new user, through real processes, and read the
product's packages, except `consensus`, `witness`, the codecs of deltas and Hrana, and most of the command line. The tests were passing, so this is what they had missed.

## What it found, worst first

| Finding | How it showed | Now |
|---|---|---|
| **A migration deleted rows.** The manual and the shell say to put `PRAGMA foreign_keys = OFF` after `BEGIN`. Hrana ignored it there, as SQLite does, so `DROP TABLE` ran its cascades. The driver accepted it outside a transaction and forgot it at once | Following the manual over HTTP: the child table had 0 rows | It holds wherever it is accepted, and is refused where it could not |
| **One removed voter could capture a sleeping device,** by signing a recovery. The device followed that epoch for good | Reading `council.Advance` against the rule on ex-voters; then a test that forges one | A device with a roster believes only an admin |
| **A dead link cost a removed device its copy.** `join` deleted the replica before it tried the link, and then said that the copy stayed readable | Typing `join` twice | The link is redeemed first |
| **One reader could exhaust a voter,** with 256 remote reads of 256 MiB each | Multiplying two limits | 8 run at once, 2 for a device |
| **A recovery took any member's pages on trust,** and said nothing | Reading | It prefers a storage device, and otherwise names the member |
| **A write got `unknown_outcome` 4 s after the majority was lost.** A new commit in the feed spares the probe, and the last voter's backlog passed for one | `strandlab faults --seed 81413` | The source says whether a commit is new, and failing probes overrule it |
| `export` replaced any file, such as `device.key` | Typing it twice | It replaces only a database |
| A host had no limit on bytes unless given one | Rereading the defaults | Half the disk |
| Times didn't sort: `RFC3339Nano` puts `:05Z` after `:05.5Z` | Reading | Nine decimals always |
| `changes()` in a trigger could show an earlier transaction's count | Known | Reset first |
| A rejected write or failed read had no position or stale label | Known | It names the state on which it failed |
| An expiry at time zero meant never; a strand's name could hide another's id; a crashed import left its copy; `dev` hung on a node that had left; a mistyped data source made a new device | Trying them | Fixed |

Each has a regression test. The first three were in the seams: every package did what its own comments said, and two of them disagreed.

## Choices

**Whose recovery to believe.** Taking a known voter's word lets a device follow a recovery by someone who became an admin while it slept.
Now that device must join anew. It takes two rare events during one sleep, and loses nothing that was committed. The capture took one
dishonest ex-host, and gave false acknowledgements.

**Whose pages to recover from.** Refusing replicas without storage would be safe from forgery, but would lose acknowledged commits in the
usual case, where only phones are left. Nothing survives to check pages against, so the admin is told and decides.

**Remote reads.** A single queue would bound memory, but one member could fill it, so each device waits behind its own reads. The first version
let a read wait as long as its sender did, which then reported `no_quorum`; a wait now ends after 3 s as `overloaded`. With 200 endless reads sent at once from one
device, another's remote reads took 24 ms at the median and 45 ms at worst, and no voter passed 60 MB (one run on loopback, load average 168).

## Against the sources

A second model, which had written none of the code either, read it beside the libraries and the specification that it relies on: Pebble 2.1.7,
quic-go 0.64.1, go-libp2p 0.52.0, go-yamux 5.1.0 and libSQL's `docs/HRANA_3_SPEC.md` at 10b0591. SQLite 3.54.1 comes only as translated
WebAssembly, so each suspicion about it was tried on the real build. Each fix but the accept queue's has a test that failed before it.

| We assumed | The source | What went wrong | Now |
|---|---|---|---|
| A hop needs no clock | go-libp2p's certificate starts an hour before it is made (`tls/crypto.go:280`), and the other end checks it by its own clock (`:184`) | **A device over an hour ahead of a relay, or behind its start, couldn't connect.** No simulation saw it: their skewed clocks stop above TLS | Valid from 1970 to 9999 |
| Connection ids are unique | quic-go draws 4 random bytes (`protocol/params.go:108`). On a collision it drops the new route or overwrites the old (`transport.go:760`, `:797`), and tells nobody | **By arithmetic, 5 pairs are equal at a relay with 50,000 connections of 4 ids.** One connection gets the other's packets | 8 bytes |
| Every inserted row is checked | `INSERT INTO t SELECT * FROM u` copies records, and skips the checks that both tables share | **A member copied rows past `CHECK (signer = strand_member())`** | Compiled behind a `WITH`, which turns the shortcut off |
| A `CHECK` is a fact about its row | `quick_check` runs them all again | Such a strand's export was refused by `create --from` as damaged | Import skips them |
| Nobody asks `last_insert_rowid()` across transactions | To its client, a Hrana stream is one SQLite connection | `INSERT …; INSERT INTO child VALUES (last_insert_rowid())` stored 0 | It and `changes()` fail before the first write |
| Only files are synced | Pebble syncs its folder for each new log (`wal/standalone_manager.go:194`) and panics if that fails (`db.go:2835`, `atomicfs/marker.go:231`) | One refused sync killed the node | Waited out, like any other |
| What a restart finds is durable | Only a writable `Open` flushes the logs that it replays (`open.go:533`) | After a crash on a full disk, a position could be shown and then lost to a power cut | The logs are synced |
| A finished handshake is accepted | quic-go refuses it if 32 others wait (`server.go:909`) | A starved relay would turn away callers that it had paid for. Found by reading alone | A relay keeps a waiter for each handshake |
| Go's `log10` is C's | It multiplies a natural logarithm | `log10(1e15)` was 14.999999999999998 | Exact for powers of ten |

Found and left:

| What | Why |
|---|---|
| quic-go makes every stream below the highest that it sees (`streams_map_incoming.go:142`). One byte on stream 32,768 cost an endpoint 51 MB, before any pass | The limit can't be raised after the handshake, and a server needs thousands of circuits. Closing sooner wouldn't bound connections that strike together. Counting them does: callers without the knock now share four places from their hello until they show the pass. Demanding the knock on QUIC would have shut out other libp2p clients |
| An `UPDATE` runs only the checks that name a changed column. A trigger's own `INSERT … SELECT *` still takes the shortcut | We called the first SQLite's meaning of `CHECK`, and the second the schema's own doing. That was wrong, and [both are now closed](checks.md) |
| A subquery's sixth column of one name is renamed at random, so reading it always conflicts | It is loud, and the generator isn't reachable |
| Hrana calls an unexpected named argument an error, and here it is ignored | A batch's statements may share their arguments |

What held:

| Source | Checked |
|---|---|
| Pebble | Unsynced batches become durable in order, since one log is closed and synced before the next exists (`db.go:2805`). Only the last log may end torn (`open.go:509`). A chunk vouches only for bytes already synced (`record/log_writer.go:729`), so a torn tail isn't taken for damage. Each `Fatalf` that a disk can cause is behind `patientFS` (`db.go:885`, `version_set.go:671`). A batch made without a database is sized when applied (`db.go:834`) |
| SQLite | A table's own `REPLACE` reaches the hook for unique, row id and `WITHOUT ROWID` keys. `pragma_optimize` meets the authorizer. No table shows a connection's insides (`sqlite_stmt`, `dbstat`, `bytecode`). Empty, NUL-bearing and malformed text, empty blobs and the least integer come back as sent. Every way of asking the time gets the transaction's |
| Hrana | Batons, every request type, conditions on skipped steps, named over positional arguments, cursors' entries, integers as strings |
| TLS and QUIC | No resumption (`tls/crypto.go:99`) and no 0-RTT, and a handshake that showed no key is closed. A failed handshake frees its place, since its context is cancelled (`server.go:793`) |
| Noise | The only messages taken from a first flight are probes, read indexes and Raft's, which may all be repeated |
| yamux | It never has more unanswered opens than the other end's backlog, and a stuck farewell is cut short |

**A starved machine.** The whole suite ran over and over on two cores shared with other work. Reading its failures, and the code near them, found these.

| Finding | How it showed | Now |
|---|---|---|
| A fresh read or a retry waited without end for a replica that kept advancing, though a node promises an answer in 30 s | `TestKillsDuringCatchUp` | `catching_up` after 12 s |
| **A follower whose link took over 300 ms for one message asked for it again each time,** and the repeats crowded out the rest. A minute's backlog had not arrived after 22 simulated minutes, at any of 10, 30, 100 and 300 kB/s | The first test of the fix above never converged | It allows three times the longest wait that it has seen, until it has caught up: 128, 68, 64 and 66 s. Simulation later showed that this kept a follower 12 to 14 s with a lagging or lost source, which 87896b3 and 8788470 mend. Letting the source wait longer too gave 119 s at 10 kB/s, and was left out |
| Catch-up yielded whenever round trips rose, and a starved processor looked like a queue. With 20 runnable threads a core, a reader 8 MB behind got 100 to 400 kB/s | `TestOpenSnapshotsCostBoundedDisk` got `catching_up`. Once a new voter missed 90 s for 40 MB | The first answer was wrong: it called yielding the design, and let the test wait (e84f949). A check of that change found the same starvation in fault runs, and restored the test. The window's target now grows with the jitter (c19c863), and the test passed 3 times of 3 beside the suite under the race detector |
| A write cancelled offline still committed if the network returned within 4 s. The sender held its own copy | Writing the first test of `mobile`'s `Cancel` | Cancelling recalls the delivery |

The same thin link, which loses nothing and queues without limit, was then put under the other transfers, each with a minute's worth of data. A join and a lagging
voter took 61 to 77 s at 10 to 100 kB/s. **Uploads were repeated,** because the courier allowed for 256 kB/s: one 6 MB transaction at 100 kB/s was sent three times, and a
full outbox at 30 kB/s five times over, in 4 minutes. At 30 kB/s a single transaction of 1.8 MB ended as `unknown_outcome`. The network now says how much is unsent,
and the wait for an answer starts when that stops shrinking.

**The race detector.** Go 1.26 fires a bubble's timers in one context of the detector (`runtime/time.go:1190`), which crashes if two threads do so at once.
Eight packages still ran such tests on several cores, one of them with 43 nodes. All now go through `bubble.Test`, and the linter refuses the direct call.

## The manual's own warnings

Each "where it ends" and each warning was read again with one question: can a default give a wrong answer, lose data or leak? Several had been written down instead of fixed:
[checks that SQLite skips](checks.md), [own commits after a crash](own-commits.md), [a leader short of room](exactly-once.md#a-machines-trouble-is-no-verdict),
[`no_quorum` in a crowd](final-refusals.md#five-seconds-in-a-crowd-too), [a free rollback](contention.md), and these. Each has a test that failed before.

| Finding | Now |
|---|---|
| Every later member was given the words of deleted messages in an FTS5 index, and deleted values among `ANALYZE`'s samples | New FTS5 tables get `secure-delete`. `ANALYZE` runs with a limit that it never reaches, which stops the sampling and keeps the counts |
| A script in Windows-1252 was imported with broken text. With bare carriage returns, its first comment hid all the rest, in a migration too | Refused, with the reason. UTF-16 is imported |
| A repeat under a key was told "nothing was changed", though its first attempt had committed | The error says whom it speaks for |

| Left | Why |
|---|---|
| After a sole voter's clock has run ahead, an expired invitation works again for a while when real time catches up | That can't be told from a slow clock being put right, which must not kill fresh links ([shares](shares.md)). An idle strand records nothing in between |
| All writes wait while a large index is built | It costs time and no answer. The sort is bound by the processor: 1.2 million rows took 1.0, 1.1 to 1.3 and 1.9 s with caches of 1, 4 and 64 MB. [Costs](costs.md#what-bounds-the-wait) has the design that would hide it |
| Imported rows aren't checked against foreign keys | SQLite doesn't enforce them by default, so many sound files would be refused |

## The design

A payment goes `Update` → `engine.Tx` → `strand.Commit` → `courier` → `sequencer` → `consensus` → `replica`, and its verdict comes back through the
courier. A join goes `invite.Parse` → `node.Join` → `strand.Redeem` → `catchup.Fetch` → `feed`. No step only forwards. No file of the product is over 400 lines.

The table of layers was wrong in one place and lacked seven packages, so a test now reads it and checks every import. A search for repeated runs of
lines found none that mattered. Reading found small helpers written two or three times, which are now written once, and four methods that nothing called.

A second review followed the same two paths through all that was added for speed and for overload: overlapping chains, declines confirmed on the device,
quiet commits, paced feeds, the shaper and hubs. `deadcode` found one method, and a search for repeated lines only imports and tests. Reading found:

- **A member with `schema` could stop every change of membership, its own removal included.** The roster had begun to reread changed rows through `json_each`, and
  `CREATE TABLE json_each` takes that name. The engine already avoided `pragma_` functions for the same reason. The node's SQL now uses no table-valued function.
- The courier's first file had three jobs, and is now three files. An even spread was written twice, and kinds of path were compared as bare strings.
- Fifteen functions of `mobile` had no test.

Left as they are:

- Waits adapt to slowness separately in the mesh, the courier, the feed and catch-up. Each sees a different delay, so they were not merged, but together they are hard to predict.
- `strand` imports 22 of our packages. Wiring them together is its job, but it is the hardest package to read.
- `node.Unwrap` is a global through which the lab looks beneath the public API. The other way was to export what only the lab needs.
- `Staging.Discard` serves only tests of crashes.
- The engine finds SQLite's clock by a symbol's name, and the store checks Pebble's blocks itself. Recheck both at each upgrade.

What is still open to a dishonest member is in [the security model](../docs/security.md).

## A third reading

Another model that had written none of it followed the same two paths, read every change to the product since the review above, and used the command line, HTTP and Go from the manual alone.
Each of these has a test that failed before.

| Finding | How it showed | Now |
|---|---|---|
| **Statements behind a failed `BEGIN` committed one by one.** Clients send them in one pipeline, as `BEGIN` hardly fails in SQLite. Here it fails on a device that is still copying | `BEGIN`, a credit, an overdraft and `ROLLBACK` committed the credit | They fail until the transaction is ended (c124632). So do those behind a stray `SAVEPOINT` (509533d) |
| **`Queue` said "closed" for a write that was in the outbox,** and that committed after a restart. Repeating it paid twice | Reading it against `Close` | `unknown_outcome`, with the id (5604248) |
| A handle from before `Forget` or a new `Join` still queued writes, which nothing sent. `SyncOnce` outlived `Close` | Reading | Both fail (c9e53d1) |
| `Commit` panicked after `Begin(Remote(), Chained())`, and a chained `Export` was stale | Combining the options | Fixed (8ab7812) |
| An expiry past the year 9999 made the outbox's listing an empty 200. The longest timeout of `mobile` overflowed | Sloppy input | Fixed (ab22b82) |
| `--key ""` ran without a key, and `export` to `-` made a file of that name | Sloppy input | Refused (0801448) |

Both paths are still short. `deadcode` found nothing, and a search for repeated lines only generated code and imports.

The work on overload that followed was read as it landed, from 13106fb to 38ae650: the product, its tests, the manual and the checker, but not the rest of the lab. These were found by reading:

| Finding | Now |
|---|---|
| The leader dropped a resent copy of a queued transaction, so one refusal left its device in doubt | Each copy is refused (9823745) |
| A new field made earlier recoveries fail their signatures | They verify (9c98aa3) |
| With two pumps, a feed's state was read outside its lock, and could have sent a commit past a removal | Read under it (0826de0) |
| A read waited for a copy that a metered network was holding | It gives up soon (7c2c49c) |
| An overloaded device had one turn to look up storage, which a strand's first secret always took. A sleeper may need the second | A turn for each (f8561b7) |
| Freeing a handshake's place after a second let 7,680 stand half open, on a phone too | Only at a relay (78ffe9a) |
| A test of the order in which fetches finish gave way to a looser one of seating, though it still passed | Both are kept (867eed5) |

| Left | Why |
|---|---|
| A remote `View` whose first query differs each time it runs retries until its context ends | It is loud, and commits nothing |
| `BEGIN TRANSACTION name` is refused | SQLite ignores the name, and no client sends one |
| On Windows the API's client dials for each request | It can't peek at an idle socket there. It costs only time |
| A member can pose as storage to put its traffic first | It gains only priority, and [the security model](../docs/security.md) says so |
