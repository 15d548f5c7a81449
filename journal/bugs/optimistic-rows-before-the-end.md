# An optimistic transaction shows old rows before it ends

A model found it, testing what transactions show. It is open, and no fix is possible while the mode exists.

**How it shows.** On `/optimistic/` or with `Chained()`, a transaction reads a row that has since changed. Its `COMMIT` or `ROLLBACK` fails, but a client that drops that error has acted on the row.

**Why no fix is possible.** Take two runs in which the device has had the same messages, and in one of which another member has just committed. Until it hears from a majority the device behaves alike in both.
So either it shows the old row in that run, or it waits for a round trip in both. Waiting is what the default does, and not waiting is all that this mode adds.

What can be done is done: the caller must choose it, its reads are labelled stale or provisional, every ending is validated, and `Update` checks that ending itself.

**Test.** `TestAnOptimisticTransactionShowsNoOldRowBeforeItEnds`, which is expected to fail.

**Settled since.** The client has asked for such reads, so this is the mode's contract and no fault. Deleting the mode was weighed: by docs/performance.md, HTTP transactions that read both balances would fall from 269 a second to 77.
`TestAnOptimisticTransactionLabelsAnOldRowAndNeverEndsWellOnIt` replaces that test. It has the same case, and also demands the label and the exact error, for both levels and both endings.
