# A transaction that had shown nothing failed with `snapshot_expired`

`strandlab faults` found it twice, with seed 73002 (`drop-copy` on the mobile profile). A model traced it from the record.

**How it showed.** A phone dropped its copy, or began to fetch one, and a transaction's first request failed with "begin again".

**Cause.** After a drop, only `Begin` and `Update` began again by themselves, and not a statement that came between `Begin` and the first answer. After a fetch, the first statement waited for the copy, and hid why that failed.

The first fix left the fault there, and two guesses at why were wrong. One was that a request's second statement had failed. No record has shown that, so the check does not allow it.
Printing each such error found the true causes. Naming the snapshot counted as showing it, and the HTTP interface asks for that name before every statement. And `Update` began again only once, though it can span two drops.

**Fix.** A transaction that has given out no result or description begins again after a drop, and `Update` does after each. After a fetch it returns the wait's own error, such as `catching_up`.

**Cost.** None.

**Tests.** `TestATransactionThatHasShownNothingOutlastsItsCopy`, `TestAnUpdateBeginsAgainAfterEachDrop` and `TestAFirstStatementThatWaitsInVainForANewCopySaysSo`.
