# Hrana could report a row count of -1

A model found it by reading.

**How it showed.** It was not seen on a running node. A remote transaction that has moved to another snapshot replays itself when a count is taken, and that can fail.

**Cause.** The Go API's -1 for a count that can't be told was passed on as the count.

**Fix.** The step gets the error, which has ended the transaction, and the steps behind it get no result.

**Cost.** None.

**Test.** `TestACountThatCannotBeToldIsAnError` tests the conversion alone.
