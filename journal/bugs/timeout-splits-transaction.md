# Half of a transaction committed by itself after a timeout

A model found it, testing the clients and connectors (`clients`).

**How it showed.** With `Strandline-Timeout`, a transfer through `@libsql/client` lost its debit and committed its credit. If the time ran out just as a statement ended, no error was shown before `COMMIT`.

**Cause.** The node took any ended context for a client that had gone, closed the stream and answered with no baton. The client sent its next statement with none, which opens a stream in autocommit.

**Fix.** A stream outlasts its request's timeout. If the connection seems closed, the reply has a baton that is certain to be refused. So only a `close` is ever answered with none.
We then put each of three clients through six ways of losing a transaction, ignoring every error, and found no other split by the node. [One client splits by itself](prepared-outside-splits-transaction.md).

**Cost.** A transaction whose client gives up after a timeout holds its snapshot for the two idle minutes.

**Test.** `TestATransactionWhoseRequestTimesOutCommitsNothingAlone`, `clients/js/ended.test.js` and `clients/go/ended_test.go`.
