# A ROLLBACK that undid nothing reported success

A model found it by reading, while testing the clients (`clients`).

**How it showed.** With `libsql-client-go`, `db.Exec("BEGIN")`, a debit and `db.Exec("ROLLBACK")` all succeeded, and the debit stayed.

**Cause.** The driver closes its stream each time it takes a connection from the pool, so the debit committed alone. The node takes a `ROLLBACK` with no transaction for a success,
because clients send one after a failed `COMMIT`.

**Fix.** That driver's `ROLLBACK` fails if it is the first request of a stream, and says that nothing was undone. One that follows a failed `COMMIT` always has a baton.
The debit can't be stopped: `DB.Begin` sends the same `BEGIN`, the stream's close is sent in the background, and nothing ties the next stream to it.

Beside it, a `COMMIT` given by `sql_id` was not recognized as one, and was refused if the same request closed the stream. It is now looked up.

**Cost.** None.

**Tests.** `TestTheGoDriverIsToldThatAPooledRollbackUndoesNothing`, `TestARollbackOnThePoolDoesNotClaimToUndoAnything` with the real driver, and `TestAStoredCommitMayBeFollowedByTheStreamsEnd`.
