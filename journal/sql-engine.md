# The SQL engine

Strandline needs real SQLite without cgo, on pages that it stores itself, running SQL from members it doesn't trust.
All timings are from a shared 32-vCPU AMD EPYC machine, where they vary by 30% and sometimes twofold. Only figures from one run are compared.

## Which SQLite

A prototype ran a transfer (a SELECT, two UPDATEs, an INSERT with three indexes, an upsert) on a ledger of a million rows, in memory, one commit each.

| | Transfers/s | Open to first row | 1,000 connections | Without cgo | Writable Go VFS |
|---|---|---|---|---|---|
| ncruces/go-sqlite3 | 34,000 (27–41) | 345 µs | 278 MiB | yes | yes |
| modernc.org/sqlite | 26,500 (14–31) | 86 µs | 108 MiB | yes | only just added |
| mattn/go-sqlite3 | 36,700 (30–49) | 80 µs | 148 MiB | no | not checked |

ncruces won on speed without cgo. Its costs are a slow open and a whole memory cap of address space for each connection, so connections are
pooled and dropped after three idle seconds. A thousand open ones take 355 kB each and 250 GiB of address space, which a 64-bit process doesn't notice.

Each connection being its own WebAssembly module turned out to matter more than speed. It can be stopped and thrown away in any state.

## Stopping a statement

SQLite polls for interruption every thousand VM steps, but one `instr()` on a 1 MB value is one step and ran for 6.6 s.

- *Check the arguments of slow functions.* The list didn't end: `instr`, `replace`, `LIKE`, `trim`, `REGEXP`, `decimal_mul`, FTS5. And a thousand merely linear
  steps over 16 MB values are also seconds. Not built.
- *Abandon the goroutine.* It would burn a core for minutes for each bad statement. Not built.
- *Take the module's memory away.* A timer calls `mprotect` on it, the next load faults, `debug.SetPanicOnFault` turns that into a panic, and the connection is replaced.
  This was chosen. It works in any loop, and costs a normal transaction two uncontended locks. Statements that would run for minutes stop about 10 ms after their deadline.
  The page source reads into a separate buffer, so that the fault can't happen inside the store's code.

## What a budget measures

The 5 s were wall time at first. A leader that was paused, or whose disk hung, then rejected a harmless write for good, and a queued one had nobody to send it again.

| Measure | Why not, or why |
|---|---|
| VM steps, from the progress handler | The same on every machine, but blind to the slow single steps above. Their backstop would be wall time again |
| The watchdog's ticks, each counted as at most a few | Survives a pause, but ticks go on while the statement waits for a disk or a core |
| **The thread's processor time** | Covers every loop, and no wait. A reading counts for at most 100 ms, in case a paused virtual machine's clocks jump |

It needs the goroutine locked to its thread, which makes each yield a hand-over between threads. So the sequencer's first 50 ms stay wall time: they decide only
where a transaction runs, and never its verdict. Only Linux lets Go read another thread's clock. Elsewhere the whole process's time is used, which a pause doesn't move but other strands' work does.

## Replacing connections, not cleaning them

The prototype found many ways in which a reused connection returns wrong data: a discarded commit with the same change counter or schema cookie as a
real one, statistics that a second `ANALYZE` doesn't reload, settings and row ids that survive `COMMIT`, and more. Each had its own remedy. Instead, any transaction that
touches the schema or a setting spoils its connection, and a new one is opened (about 0.7 ms). What remains is a cache reset on every move between snapshots, and three
functions that start from zero. `traps_test.go` has a test for each.

The leader commits each transaction in SQLite, rather than using a savepoint each in one batch. `OR ROLLBACK`, an interrupt or a deferred foreign key would take
the batch's earlier transactions with it, and savepoints were no faster (44,000 against 43,000 a second in batches of 512).

## The clock

The library doesn't pass time through the VFS. The prototype redefined date functions in Go, which for all of them would mean rewriting SQLite's date parser.
The module's table of function pointers is open to extensions, so the engine replaces the one pointer to the clock, and wraps the date functions to refuse `'localtime'`.
It finds them by symbol name. That depends on how the library is built, so it is confined to `module.go`, and opening a connection fails if a name is missing.

`exp`, `ln`, `pow` and `sin` gave different bits on amd64 and arm64. Replicas run no SQL, so they can't diverge, but an index on `exp(x)` written by two leaders
would be corrupt. They are redefined as non-deterministic, and SQLite itself then refuses such indexes.

## The cost of a payment

`go test -bench Payment ./internal/sql/engine`, on a ledger of 100,000 rows. Each column is one round, with the variants running at the same time.

| µs | Quiet | Loaded | Loaded |
|---|---|---|---|
| SQLite alone, in memory, with no pages to hand over | 20.9 | 36.5 | 37.0 |
| SQLite's memory journal, 2 MiB cache | 26.5 | 42.9 | 46.8 |
| The same, 8 MiB (d6dda19) | 30.4 | 50.2 | 53.0 |
| The same, 16 MiB | 30.1 | 47.4 | 53.7 |
| Journal in one Go buffer, 8 MiB (76a8a7f) | 27.7 | 42.8 | 45.1 |

- The first guess was that checks and decoding would dominate. With binding, they are under a tenth of the profile. The gap to SQLite alone is copying each changed page out, about 15%, and rereading evicted ones.
- SQLite's memory journal allocates five chunks for each page, and counted against the memory cap. One buffer that moves to disk past 16 MiB replaced it.
- A larger cache was slower, because SQLite scans the cache's whole hash table after most page splits. Over the real page store, where a miss costs more, 2, 4 and 8 MiB
  were alike (30, 33 and 29 µs). It is 4 MiB.
- Allocating page buffers in the middle of a commit cost 5%: each time the runtime sampled one, it unwound SQLite's enormous interpreter function. They are set aside between transactions.
- In exclusive locking mode SQLite stops counting commits in page 0, so a commit that doesn't grow the file leaves that page out of the delta.

A journal that stores only page numbers, and rereads the originals from the snapshot, would save one more copy. It was not built: SQLite's cache may hold
stale contents for a free page, the journal's checksum would then not match, and SQLite takes that for the journal's end and rolls back only part.

## Left as it is

Freed pages are zeroed (`secure_delete`), since later members fetch every page. So dropping a table changes all its pages, and a large one must be emptied in steps.
