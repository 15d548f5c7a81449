# A refusal must leave a client inside its transaction

## The problem

With `@tursodatabase/serverless` 1.4.1, a debit, a memo cut inside an emoji and a credit were sent under `Promise.all`. The transaction threw, and the credit stayed. A model found it with the real client.
After any status but 200 that client drops its baton, and sends what is next in line on a new stream. The `libsql` package is the other way round: only an HTTP error makes it keep its baton.

## Options

| Option | Result |
|---|---|
| Answer the bad argument and the expired stream with 200 | It leaves a malformed or oversized body, a bad or passed timeout, a wrong URL and a missing strand. All eight split the transaction in the test |
| Recognise the client, and refuse its interactive transactions | It sends no header of its own, and its `BEGIN` looks like anyone's script |
| Run the request on a stream that is marked as aborted | A repeated `COMMIT` with a write behind it would run that write again, though its baton was spent. Not built |
| **Turn any refusal into a reply, in one place, if the baton is of a transaction** | Chosen |

Nothing in such a request runs, and the transaction is undone. The client gets its dead baton back until it sends an unconditional `COMMIT` or `ROLLBACK`, or closes. The node keeps no state for that, so it holds across restarts.
`ROLLBACK` fails too, since under `/optimistic/` or a key its success is a promise. A body that can't be parsed is searched for its baton as far as it can be read.

## When no reply arrives

After a timeout, a broken connection or a refused token the client forgets its transaction, and what it has lined up goes out with no baton. We first left that open, since such a **stray** is byte for byte a new connection's first request.
That was too quick. The client can be known, since it ends every request with a question about autocommit. A healthy connection has a baton from its first reply on. And a stray needs a transaction to have strayed from, which the node has seen begin.

| Option | Result |
|---|---|
| Refuse this client's interactive transactions | Complete and stateless, but `transaction()` is a main feature, and works in every release |
| Refuse strays once the node has seen a hang-up | Misses a request or a reply that is lost on the way, and a stray that overtakes the hang-up |
| Give a suspect a dead baton until it sends `ROLLBACK` | An innocent connection never sends one, and would be dead for good |
| **A write with no baton waits until each open transaction of this client has shown that it is remembered** | Chosen. It needs no sight of the mishap |

The proof is the use of a baton that was issued after the write arrived, or the transaction's end. With no proof in 5 s of silence, or after a hang-up, the write gets `SQLITE_BUSY_SNAPSHOT`, much as SQLite's own lock would give. Reads run, but earn no baton.
A `ROLLBACK` or `COMMIT` with no baton, which `transaction()` always sends, ends the suspicion. The price: if an application dies inside a transaction, this client's new connections can't write alone to that URL for two minutes. Their transactions, older connections and other clients go on.

### What no server can close

Take two histories. In one, a connection sends `BEGIN` and a debit, loses a request, ignores the error, and sends a credit. In the other it sends the same two and its process dies; a new process then sends that credit, rightly.
The server receives the same bytes at the same times in both. So if it ever again lets a new connection write, it commits the stray that comes at that moment. Only the moment can be chosen: we take the stream's own two minutes, a restart of the node, or a lone `ROLLBACK`.
By the same argument a lone `ROLLBACK` can't be told from another connection's. Each one is counted against one transaction only, first against a `COMMIT` that was hung up on.
Statements that were lined up come within milliseconds of the failure. What is left takes a request that hangs unseen for two minutes, an application that goes on after the error, or a needless `ROLLBACK` from a new connection in just that instant.

### What a review found

Another model showed three faults in counting a lone `ROLLBACK`, each by a case of `TestAWriteWaitsForProofThatItIsNoStray`.

| Fault | Now |
|---|---|
| One broken network loses the reply to a `COMMIT`, and cuts off another transaction. The first one's `ROLLBACK` was counted for the second, whose strays then committed | While such a reply is unconfirmed, a `ROLLBACK` takes effect only after 5 s |
| Counted for a healthy transaction, it left that one unguarded, and the real one locked new connections out for two minutes | It passes on when the healthy one shows itself |
| A `BEGIN` could take over the record of an unanswered close on another strand, and go unguarded | A record belongs to one URL |

Waiting those 5 s after any recent commit was simpler, but refused the next connection in the real client's tests. A record's size is now bounded too, since a refused request chooses its own baton.

### What the client does remember

The proof above missed one thing, which a second reading of the client's source found. After a failure it resets its baton and `autocommit`, but keeps the last `base_url`. It has no other state that a server can set, and keeps no cookies.
So the reply to `BEGIN` can send it to a URL that ends in `tx/`, and the reply that ends the transaction back. A request there with no baton is a stray for certain, with no state or timer on the node, and no innocent connection waits.

But the client puts `base_url` straight into `fetch`, so it must be absolute.

| Where the address comes from | Verdict |
|---|---|
| `Host` | Not built. A proxy must rewrite that to get past the node's guard, and a TLS tunnel changes no byte. So a direct request and a proxied one can be the same, and the guess would break the latter and send its token elsewhere, in the clear |
| `X-Forwarded-*` | Not built. They lack a path's prefix, and many proxies send none |
| The client states it, or its `BEGIN` is refused | Not built. It is exact, and would delete the safeguard above, but every program that uses transactions would stop |
| **The client may state it, in `Strandline-Url`** | Exact for those that do. The others keep the safeguard |

For those others the proof stands, and the guarantees list it. `TestWithoutItsURLAStrayAfterARestartPassesForANewConnection` shows the limit, and `TestAClientThatStatesItsURLNeverSplitsATransaction` the rule. The real client goes through six mishaps with the header, behind a proxy.

### The exact rule, after all

A model then [split a payment in three ways](bugs/k14-split-after-restart.md) with the default settings, and in two of them the application ignored no error. So the third row won: `BEGIN` is refused unless the client states its URL, with a message that gives the line to add.
The safeguard is deleted, and with it its timers, its guesses and the lock that a dead application put on new connections. A script that holds both `BEGIN` and `COMMIT` is refused too, since its failure leaves the transaction open.

## The `libsql` package

[A failed `exec` that held a whole transaction](bugs/libsql-whole-exec-leaves-transaction.md) left that package believing in a transaction with no stream. Telling its later writes apart had failed, so such a call is refused even if it would succeed, and a developer finds out at the first run.
The first form of the rule also refused the Rust crate's transactional batch, which is safe, since it brings its own `ROLLBACK`. That was found in the crate's source, and is tested by its shape. The crate itself was not run.

## Tests changed

| Test | Why |
|---|---|
| `TestBatons`, `TestARepeatedKeyedCommitIsNotSaidToBeRolledBack`, `TestTheNativeClientCanPrepareItsWayOutOfAnExpiredBaton` | They demand the same codes, inside a reply with status 200 |
| `TestAStatementPreparedBeforeAFailedCallStaysInItsTransaction`, its twin, and the tests of a whole transaction that failed | The call that led there is refused. `TestTheNativeClientCannotBeLeftInATransactionThatHasNoStream` and `native.test.js` demand that |
| `ended.test.js` | It runs the serverless client through every mishap |
| `serverless.test.js`, "after a lost answer…" | It pinned the bug. Three more mishaps now demand that nothing commits |
