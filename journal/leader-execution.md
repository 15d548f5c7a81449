# What a payment costs its leader

## The problem

Over 2,500 strands the leader spent 121 µs of a payment on the sequencer, 55 on borrowing a connection and 94 on the payment's SQL, against the [prototype's](measuring-density.md) 12, 15 and 33.
The prototype had one schema and no keys. With tables of their own in half the strands, most payments also loaded a schema and compiled a dozen statements: 0.5 ms on a used connection, and 1.5 on a new one.

## The sequencer as a task

The head is a task of the [loop](loop.md), with no goroutine or timer. It holds a connection and a snapshot only while it builds a batch.
A strand that works for over 1 ms, or whose last job took over 5, leaves the loop and takes turns at `Cores`. A second task then encodes its batches, so that it can use two cores.

| Considered, on paper only | Why not |
|---|---|
| Stop at a missing page, and run again on a worker | A verdict can't be begun again once its program has committed, and storing its key may be what misses |
| Run SQL in a coroutine that yields | One instruction of SQLite can take minutes |
| Always hand SQL to workers | It wakes a second core for each payment at low load |

The queue keeps its mutex, which is never held over SQL. Trials keep their goroutines.

### One busy strand got slower

`strandlab peak --cores 7`, for 4 or 6 s, alternately with eb08aa41, on a busy machine. Each pair compares whole programs, and so includes the loop, the log and the new deltas.

| Commits a second | Now | eb08aa41 |
|---|---|---|
| 40 clients | 6,671; 5,912; 7,647; 6,280; 7,326 | 9,696; 7,716; 9,780; 8,825; 8,404 |
| 256 clients | 10,485; 11,668; 15,678 | 14,280; 12,122; 16,022 |
| 40 clients, with the rule below | 8,633; 7,137 | 8,825; 8,404 |

Our guess is that SQL in the turn holds up the messages of the strand's own last batch. So a strand whose batches are under 2 ms apart now leaves the loop at once, if a core is spare.
**It was still 2% and 15% slower,** and two noisy runs don't prove the rule. `Changes.Pack` takes a tenth of the task that runs SQL, and is the next suspect.

On quiet cores, in three alternate runs, 40 clients were level and 256 were 9% slower: 10,359 to 11,001 against 11,072 to 12,164. One profile of each, on busy cores, gave that task 72 µs a payment against 67.
`Pack` took 7.5 of those, half of it in cache misses, so it now copies a page before it looks at the cells: 1.2 to 1.7 µs for a cold page, against 1.8 to 2.3.
New pages took 7, of which 4 were Go's heap profiler walking SQLite's stack. The program now samples a sixteenth as often.

## Connections by schema

Writers' connections are kept under a SHA-256 of the pages that their schema was loaded from, for two minutes, in an eighth of the machine's memory. One that has run no member's statement stays 3 s.
The price is memory: by estimate 0.3 to 0.5 MB for each schema in use, so a host is back at its idle size only two or three minutes after its last payment.

Many SQLite handles in one module would be smaller, but the watchdog stops a runaway by destroying its module. Sharing statements between schemas that differ only in unused tables would fit the benchmark and little else.

A schema of over 10 MiB counted against the limit on a connection's growth, and so was loaded for every transaction. Only growth after loading counts now.

## Each change's gain

`go test ./internal/commit/sequencer -bench Payment -cpu 1` times a keyed payment on the leader alone, with its append and apply, in memory. These are single runs of 30,000 or 100,000 payments, on a core of a
busy machine. **Other work landed between the rows, so no row is one change's gain.** The profiles give those.

| µs | One strand | 800 strands | Garbage at 800 |
|---|--:|--:|--:|
| At the start | 155 | 508 | 72 kB |
| The task, and connections by schema; also small keys | 159 | 317 | 50 kB |
| Memory for 4 GB in place of 2; also the node's log and cell deltas | | 197 | 46 kB |
| Rows without SQL, and no pragmas; also the store's recycling | 94 | 127 | 9 kB |

`strandlab density --rates 2000`, by `perf`, before the last row's changes, when a payment cost 1,170 µs in all:

| Step | µs | Prototype, saturated | Since then |
|---|--:|--:|---|
| The payment's SQL | 73 | 33 | 8 was allocating pages |
| Borrowing a connection | 25 | 15 | 11 was leaving and entering exclusive mode. One byte of SQLite's pager does that now |
| Finding and storing the key | 65 | None | Four statements, of about 60 µs here and in the next row, now go straight to the pages |
| The session's row | 30 | None | |
| The rest of the sequencer | 50 | 12 | 5 was reading page 0 from the file |
| Delta and checksums | 39 | 13 | The delta has a third of the bytes |

**No step has been shown to be within 1.5 times the prototype's,** and that profile was not taken again. Loading schemas no longer appears in it. Most of what is left looks like cache misses: binding one blob took 4 µs.
The next things to try are huge pages, and fewer small objects for a batch, of which a payment still allocates about 130.

Every lock made SQLite count a commit in page 0, so each quiet payment changed one more page on every replica. The Writer now keeps the old count.

## Turns for reads

300 live queries were 300 busy goroutines, and Go gives each 10 ms in turn. SQL that isn't short now needs a turn: there is one for each core, and half as many for live queries.
A plain limit on running queries would let one endless query stop the rest, so the watchdog ends each turn after 5 ms. In `sizes`, on seven cores, payments beside 300 such queries had a p99 of 15 ms, against 8 alone.
The leader's memory rose from 229 to 769 MB, since each waiting query holds a connection.

## `PRAGMA optimize`

It did nothing. It now analyzes every table that needs it, for any member who may change data. Asking for `schema` would have left it without effect on most devices.

At first it counted as a write. But libraries send it as they open and close a connection, and on a stale one that was offline it then waited and failed. Each also took a position, and `optimize(-1)` was refused.
So it counts as a query again, which gathers statistics in any transaction that can write. After a fresh read, `Run` repeats it in such a transaction and ignores a failure.
The price is a second round trip, and no statistics for a program that only ever sends it on stale connections.

SQLite asks to analyze an empty table with no index every time, which made every call a change of schema. Empty tables are now left out.

## What a review found

- **After a panic the sequencer went on.** The node closes such a strand from another goroutine, and until then the task could run again. A test had it propose a batch on top of one that was in no log. A panic now ends the tenure at once.
- Eight guards were removed in turn. No test noticed two: that a schema's name covers its later pages, and that a connection which has read FTS5's settings stays with its strand. Both were right, and `TestARestingWriterTakesNoOtherStrandsRules` now fails without either.
- The goroutine that opens a parcel early could read a snapshot that had been released, if its write failed. Nobody used what it read. It now holds the snapshot; no test shows this one.
- By reading, these held: `forgetSize`, `readPages` against recycling, the rows that skip SQL, the task's wake-ups and the turns for reads.
- Each node of a process may keep an eighth of the memory in connections. It keeps about one for each schema that it has led in the last two minutes, so a phone has few. That was not measured.

## Tests that changed

- `TestPragmaOptimizeGathersStatistics` asserted the fault, and now demands the statistics.
- `cores_test.go` waits through a small adapter, since `take` no longer blocks. Its demands are the same.
- `TestWritersThatRestTakeTurnsOnOneConnection` counts the list that Writers' connections are now in.
- The order of durations lost its line about `quietGap`, which is gone, and gained one about `stalledAfter`.
