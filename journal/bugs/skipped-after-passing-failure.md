# Steps that a conflict had skipped were refused in the repeat

A model found it by reading, and a test then showed it.

**How it showed.** A keyed batch's `COMMIT` conflicted, the steps that depended on it were skipped, and a later write committed. In the repeat those steps were `invalid`.

**Cause.** A write spans what was skipped before it, so that a repeat doesn't run what the first attempt decided against. Only the one step straight after an outage or an overload was excepted.

**Fix.** So is every step whose condition leads back to any failure that passes. Each still has its own place, and commits once.

**Cost.** None.

**Test.** `TestARepeatRunsWhatItsFirstAttemptSkippedForAConflict`.
