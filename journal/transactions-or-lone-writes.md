# A connection serves transactions or lone writes

## The problem

Turso's serverless client drops its baton whenever a request gets no reply, and goes on sending what its application has lined up. [The last fix](refusals-inside-transactions.md) had it state its URL in a header, and moved it to `tx/` by the reply to `BEGIN`.
That left two holes. If the `BEGIN` never arrived, nothing moved the client, and what was lined up committed alone. The same happened behind a `BEGIN` that was refused for want of the header. `TestWhatTheServerlessClientLinesUpBehindALostBeginDoesNotCommitAlone` showed the first.

## The rule

The `libsql` package already had the rule in the title. Now this client has it too: its `BEGIN` works only at `tx/`, and nothing else works there. The header and the redirection are gone.

| Choice | Why |
|---|---|
| A refused `BEGIN` holds its stream until `COMMIT` or `ROLLBACK` | Otherwise a program of the last release that lines up statements would, after the upgrade, commit them alone at every run. The cost is that the connection's lone writes fail until a `ROLLBACK`, which `transaction()` doesn't send after a failed `BEGIN` |
| That `BEGIN` doesn't seem to succeed, as a failed one does at `tx/` | That would free the connection, but a program that awaits `BEGIN` would then go on, and one lost reply would split its transaction |
| `batch(statements, "write")` is always refused at `tx/` | With no baton it may be a stray, around which the client has put its own `BEGIN`. Taking it when there is a baton would make a program work only most of the time |
| A statement can be prepared at `tx/` with no baton, and gets none | A baton would let a later `COMMIT` be told that no transaction is open, when the truth may be that it has committed |

## What no node can fix

**Claim.** No node can both run this client's lone writes at a URL, and refuse there a statement that was lined up behind a `BEGIN` that never arrived.

**Proof.** Take two programs, each with a new connection to that URL. A sends the write W. B sends `BEGIN`, which is lost before any byte reaches the node, and then W without awaiting the result.
The client (1.4.1, `Session`) keeps three things between requests: its URL, its baton and whether it is in a transaction. A new session has no baton and is in none. A failed request sets just that state, and only a reply changes the URL.
So both send the same bytes for W, and the node has received nothing else from either. It must answer both alike. If it runs A's, it runs B's. A delay doesn't help, since the `BEGIN` never comes. ∎

So the node can only see to it that B never works at such a URL: when its `BEGIN` does arrive, that is refused, with all behind it. What remains is a program that has never once worked against this release, whose `BEGIN` is lost, and that doesn't await it. A token that is refused, or a body that can't be read, counts as lost.

### Attempts to refute it

A second model read the client's source again, and tried these. The claim stands.

| Attempt | Outcome |
|---|---|
| More state in the client | Each failed request clears the baton and the flag, and nothing else about it reaches the next |
| Tell them apart by the TCP connection, a cookie or a redirection | B's `BEGIN` never arrived, so the node has set none. A proxy shares connections anyway |
| Hold W until a `COMMIT` follows, or doesn't | B sends that only once W is answered, and A needs an answer that is true |
| Run lone writes only with a baton | A has none either. If a read gave one, so would a read that B has lined up. If only a special statement did, A must be changed, and can then as well use `tx/` |
| Find a B that works at the strand's own URL, or whose refusal lets the rest commit | **This found a bug beside the claim.** `SAVEPOINT` begins a transaction in SQLite. It was refused, but what was lined up behind it committed alone, at every run. Its stream is now held too (`TestNoOtherWayToBeginWorksWhereTheServerlessClientMayWriteAlone`) |

## `mixed/`

The rule broke MikroORM, which takes one URL. `mixed/` lifts it, and only it: the holds after failures still apply. The manual states the risk.

The first guess was that this would be enough, as an imitation of its requests had suggested. The real ORM (6.6.16) flushed new rows, and then failed at its first plain `UPDATE` in a transaction.
Knex sends `BEGIN;` by `all()`, which is a cursor, and the `libsql` package learns of a transaction only from `get_autocommit`, which a cursor lacks. So each `run()` closes the stream, and the client drops its baton whatever the reply says, unless that is an error.

| Way to carry the transaction past that | Why not |
|---|---|
| Put the baton in `base_url` | It must be absolute, and a node behind a proxy would send the token elsewhere |
| Tie it to the TCP connection | A proxy shares those, and other streams' writes would join the transaction |
| Always report a transaction, so that the client never closes | It hears that only after a first `run()`, and MikroORM replaces its connections every 10 s |
| **Four lines in the program, which send `BEGIN` by `run()`** | Chosen. Without them the flush is refused whole, and the error names the manual |

These were judged from the clients' sources and a trace of their requests, and only the last was built.

## Drizzle

Two leads are closed. A raw `db.get` in a batch gave the right row. A write on the outer `db` does commit alone during a transaction, but it looks like any other connection's write, so the manual says it.
