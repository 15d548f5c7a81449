# Statements behind a failed `BEGIN` committed alone

A model found this, by reading the code behind the clients.

**How it showed.** With Turso's serverless client, `Promise.all` of `BEGIN`, a debit, a credit and `COMMIT` failed, and yet paid.

**Cause.** Each is a request of its own, and a failed `BEGIN` left the stream outside any transaction, as in SQLite.

**Fix.** The stream is held, and each statement gets the error. A lone `BEGIN` seems to succeed, since `transaction()` sends no `ROLLBACK` after one that fails, and its connection would be held for good.

**Cost.** The error comes one statement later. If `BEGIN` never arrives, or its token is refused, the next request is the same as a new connection's lone write, so no node can refuse it.

**What a second model found.** A script's `BEGIN` was held only if it came first (`setting-before-failed-begin-splits`). Now any failure counts, in a request that was to leave a transaction open.

**What failed.** The first fix also let `BEGIN` seem to succeed for a client that states no URL. That brought back [the split](k14-split-after-restart.md): after a lost request, its next statement committed alone. So that `BEGIN` still fails, and holds nothing, since the client's next request is then the same whether it was lined up or not.

**Test.** `TestWhatTheServerlessClientLinesUpBehindAFailedBeginDoesNotCommitAlone`, and with the real client in `serverless.test.js`.
