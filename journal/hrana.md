# Serving Hrana

Hrana makes existing clients and ORMs work, but it describes a connection to one SQLite file. Strandline has an optimistic
commit, a leader somewhere else, and errors that SQLite never has. The same requests also carry the `peak` benchmark, where 8 cores
and 20,000 payments a second leave 400 µs of CPU a payment for three replicas and the load generator together.

## Which batches are one-shot

A batch is a small program with conditions. Running it step by step on a local snapshot is always correct, but it hands the
client every row count and row id, so inserts with automatic ids all conflict. Sending every batch to the leader would need an
interpreter for conditions inside the sequencer, with several transactions in one program.

So the node looks for the one shape that means "all or nothing": `BEGIN`, steps that each require the one before, `COMMIT`.
It looks at every step, not only the first. That one rule covers `batch()`, `migrate()` with its pragmas around it, the Go driver's
scripts, and `sequence`, which becomes a batch of that shape.

Three things followed from running it elsewhere:

- The leader returns no results from a failed transaction, but `@libsql/client` treats a missing result as "never ran" and
  doesn't look further. The steps before the failure get results with no columns.
- In SQLite a failed statement leaves its transaction open. Ours is already gone, so an unconditional step after the chain would
  have committed on its own. The stream stays in an aborted transaction until `ROLLBACK`, as PostgreSQL's sessions do.
- A failed `COMMIT` must do the opposite and end the transaction, since `database/sql` returns that connection to its pool.
  Other clients then send `ROLLBACK`, so that succeeds with nothing open.

`BEGIN` itself can fail here, and a pipeline of plain `execute` requests doesn't stop for that. On a device that was still copying,
`BEGIN; credit; overdraft; ROLLBACK` committed the credit. Now the rest of that transaction fails as its `BEGIN` did. The refusal ends with the
request: by the next one the client has seen the error, and `database/sql` sends no `ROLLBACK` after a failed `BEGIN`.

An `Idempotency-Key` can't protect a transaction that runs step by step. Ignoring the key would pay twice on a retry, and
refusing every keyed `COMMIT` would break a `fetch` wrapper that keys everything. A baton works once, so only a transaction that
begins and commits in the same request can be repeated. Only that one is refused.

## Streams

The Go driver never closes the stream of a pooled connection, and has code to reopen one on `STREAM_EXPIRED`. That code can't run: it first
decodes any JSON error as `{"error": …}`, which always succeeds. So an expired idle stream would fail the next query. A stream with
no transaction and no stored SQL has no state, so it gets a baton that names nothing. It takes no memory and survives a restart.

When the table of streams is full, the request has already run, and may have committed. Refusing it then would lie, so the stream
that has waited longest is expired.

## What the clients taught

Reading the spec was not enough. These came from the clients' source and from their traffic:

| Assumed | Found |
|---|---|
| Base64 has padding | The Go driver decodes a padded blob as NULL, with no error |
| Clients show `code` and `message` | The Go driver shows only `error` for an HTTP failure, and only `message` for a statement |
| A specific code such as `SQLITE_CONSTRAINT_UNIQUE` is more helpful | The TypeScript suite compares with `SQLITE_CONSTRAINT` exactly |
| A failing transaction in the `libsql` package was our bug | The client sent `close` in mid-transaction, after a statement prepared before `BEGIN` |

The TypeScript client's own suite (0.17.4, `SERVER=test_v2`) passes 140 of 152 tests against a `dev` network and skips 12,
the same counts as against its reference server. The skipped ones need WebSocket, Hrana 3 or a local file. The Go driver's 14 HTTP tests pass.

## Cost

All of this was measured on a shared 32-core machine, so trust the ratios.

| Parsing a one-shot payment (load average 4) | Time | Allocations |
|---|--:|--:|
| `encoding/json` into tagged structs, before any checking or conversion (in a2ff2a0) | 18.6 to 21.6 µs | 68 |
| `go-faster/jx`, straight into the final types | 6.1 to 6.9 µs | 13 |

The first guess was that JSON would be the main cost. It wasn't. The Go client was, measured against a handler that does
nothing, with 40 clients on 4 cores and the runs alternating:

| CPU a request, both ends (load average 15) | Time | Allocations |
|---|--:|--:|
| `http.Transport` (until 3e61a5b) | 77 to 120 µs | 91 |
| The caller's goroutine writes the request and reads the reply | 55 to 61 µs | 45 |

`http.Transport` has a reader for each connection, which notices when the node closes it. Without one, the first request after a
node's restart would have an unknown outcome, so a pooled connection is first checked with one non-blocking read. Those returned in the last millisecond were once spared that,
until a test of rapid restarts failed under the race detector: the likely cause was a caller that returned its connection only after the restart.

In `strandlab peak` with 256 clients (load average 140), serving HTTP and Hrana then took 30% of the leader's CPU. Writing replies
to the socket was 8 points of that, parsing Hrana 4, and `net/http`'s request parsing and background read 5. A faster HTTP server
could win back about a tenth of the leader's CPU. It was not built: that is little for giving up `net/http`.
