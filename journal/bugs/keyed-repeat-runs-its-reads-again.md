# A keyed repeat ran its query afresh, so two callers got the same number

A model found this, in the part `clients`.

**How it showed.** A batch raised a counter and selected it. Its reply was lost, another caller took a number, and the repeat was given that one.

**Cause.** A request with one write gave the key to that write alone. The queries around it were ordinary reads.

**Fix.** A query outside the write sends the request to the leader whole, so its rows are part of the key's outcome.

**Cost.** Those queries run on the leader. If the node is upgraded between such a request and its repeat, the repeat gets `invalid`, which says how the first ended.

**Test.** `TestAKeyedRepeatOfOneWriteGetsItsFirstReads` and `serverless.test.js`.
