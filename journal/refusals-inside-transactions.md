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

## What is left

If no reply arrives at all, or the token is refused, that client still forgets its transaction. Its next statement is then byte for byte an ordinary one, so no server can mend it. The manual says how to stay safe, and `serverless.test.js` pins what the client does.
A status of 401 or 403 splits nothing by itself. By its source, the client sends the same token and host with every request, so the next is refused too, unless the application gave that one call headers of its own.

## The `libsql` package

[A failed `exec` that held a whole transaction](bugs/libsql-whole-exec-leaves-transaction.md) left that package believing in a transaction with no stream. Telling its later writes apart had failed, so such a call is refused even if it would succeed, and a developer finds out at the first run.
The first form of the rule also refused the Rust crate's transactional batch, which is safe, since it brings its own `ROLLBACK`. That was found in the crate's source, and is tested by its shape. The crate itself was not run.

## Tests changed

| Test | Why |
|---|---|
| `TestBatons`, `TestARepeatedKeyedCommitIsNotSaidToBeRolledBack`, `TestTheNativeClientCanPrepareItsWayOutOfAnExpiredBaton` | They demand the same codes, inside a reply with status 200 |
| `TestAStatementPreparedBeforeAFailedCallStaysInItsTransaction`, its twin, and the tests of a whole transaction that failed | The call that led there is refused. `TestTheNativeClientCannotBeLeftInATransactionThatHasNoStream` and `native.test.js` demand that |
| `ended.test.js` | It runs the serverless client through every mishap but the lost answer |
