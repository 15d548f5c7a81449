# An optimistic transaction shows old rows before it ends

A model found it, testing what transactions show. It is open, and no fix is possible while the mode exists.

**How it shows.** On `/optimistic/` or with `Chained()`, a transaction reads a row that has since changed. Its `COMMIT` or `ROLLBACK` fails, but a client that drops that error has acted on the row.

**Why no fix is possible.** Take two runs in which the device has had the same messages, and in one of which another member has just committed. Until it hears from a majority the device behaves alike in both.
So either it shows the old row in that run, or it waits for a round trip in both. Waiting is what the default does, and not waiting is all that this mode adds.

What can be done is done: the caller must choose it, its reads are labelled stale or provisional, every ending is validated, and `Update` checks that ending itself.

**Test.** `TestAnOptimisticTransactionShowsNoOldRowBeforeItEnds`, which is expected to fail.
