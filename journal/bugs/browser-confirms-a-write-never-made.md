# A write that was never stored got the next one's verdict

A model found this, in the part `devices`.

**How it showed.** Over its quota, a browser's `queue` gave `unknown_outcome` and an id. Another write was queued later. After a reload, the first id was `committed`, at the second's position.

**Cause.** The id was given out before the entry was stored, but the count moved on only if it was. So the next write got the same id.

**Fix.** The count moves as the id is given out. The leader already passes over a gap, which damage can leave, and keeps a rejection for it. That costs one row for each spell of failures.

**Test.** `TestAWriteThatWasNeverStoredDoesNotGetTheVerdictOfTheNext`.
