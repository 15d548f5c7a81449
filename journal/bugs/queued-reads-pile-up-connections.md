# Reads of queued writes left connections in memory

A model found this, in the part `review`.

**How it showed.** An offline phone queued 500 messages that a trigger indexed for search, and read with `queued` after each. It grew from 40 MB to 275 MB.

**Cause.** Each such read makes and closes a Writer. A connection that has used a virtual table rests under a name that only its Writer knows, so it waited five minutes for a Writer that had gone.

**Fix.** Such a connection is closed with its Writer, also if it was already resting, as at the end of a leader's tenure.

**Cost.** None.

**Test.** `TestAWriterThatHasSearchedLeavesNoConnectionBehind`.
