# A serverless connection that prepared its `ROLLBACK` never worked again

A model found this, in the part `clients`.

**How it showed.** After a restart inside a transaction, `prepare("ROLLBACK")` got `STREAM_EXPIRED`, like everything else.

**Cause.** A lost transaction refused `describe` too. That had been mended only for the `libsql` package.

**Fix.** `BEGIN`, `COMMIT` and `ROLLBACK` are described even then, since that needs no database. The script that showed it also begins a transaction without stating its URL, which is now refused. Its other half passes.

**Cost.** None.

**Test.** `TestTheServerlessClientCanPrepareItsWayOut` and `serverless.test.js`.
