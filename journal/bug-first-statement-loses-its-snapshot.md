# A transaction that had shown nothing failed with `snapshot_expired`

`strandlab faults` found it twice, with seed 73002 (`drop-copy` on the mobile profile). A model traced it from the record.

**How it showed.** A phone dropped its copy, or began to fetch one, and a transaction's first request failed with "begin again".

**Cause.** After a drop, only `Begin` and `Update` began again by themselves, and not a statement that came between `Begin` and the first answer. After a fetch, the first statement waited for the copy, and hid why that failed.
The record didn't say which of a request's statements failed, and the guess that it was always the first was wrong. With this fix, six minutes of drops still gave the error five times.
A request's second statement can wait in line for long, and a drop then ends a transaction that has had a result, as the manual says. There the check was wrong. The record now says whether a statement had been answered.

**Fix.** A transaction that has given out no result, description or stamp begins again after a drop. After a fetch it returns the wait's own error, such as `catching_up`.

**Cost.** None.

**Tests.** `TestATransactionThatHasShownNothingOutlastsItsCopy` and `TestAFirstStatementThatWaitsInVainForANewCopySaysSo`.
