# A transaction that had shown nothing failed with `snapshot_expired`

`strandlab faults` found it twice, with seed 73002 (`drop-copy` on the mobile profile). A model traced it from the record.

**How it showed.** A phone dropped its copy, or began to fetch one, and a transaction's first request failed with "begin again".

**Cause.** After a drop, only `Begin` and `Update` began again by themselves, and not a statement that came between `Begin` and the first answer. After a fetch, the first statement waited for the copy, and hid why that failed.
The record doesn't say which of a request's statements failed, so that it was the first is inferred.

**Fix.** A transaction that has given out no result, description or stamp begins again after a drop. After a fetch it returns the wait's own error, such as `catching_up`.

**Cost.** None.

**Tests.** `TestATransactionThatHasShownNothingOutlastsItsCopy` and `TestAFirstStatementThatWaitsInVainForANewCopySaysSo`.
