# A query beside `DropCopy` failed with `snapshot_expired`

A model found it, testing the clients (`clients`).

**How it showed.** Of 7,000 queries that ran while the copy was dropped and fetched again and again, one or two failed so. `Query` and `View` promise to begin again.

**Cause.** A statement that the drop cut short could leave its transaction open. Then only the caller's function returned the error, and the retry looked only at the transaction's own.

**Fix.** It looks at both. In 34,000 further queries none failed so.

**Cost.** None.

**Test.** `TestAViewBeginsAgainIfOnlyItsFunctionReportsTheDrop`. `TestACallBeginsAgainWheneverTheCopyIsDropped` passed before too, and holds the other orders.
