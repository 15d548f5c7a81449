# A migration or an index build holds up every payment

A model found this by reading, and it was then reproduced. It is open.

**How it showed.** Payments went on during a slow migration's trial. One then waited 39 s for its second run. None was lost or repeated.

**Cause.** A write that succeeds runs again in its place in the order, and a strand has one writer.

**Why it is open.** An index is now [built beside the payments](../index-builds.md), but putting its pages in place still took 0.6 to 0.7 s for this test's 3 million rows, on a busy machine. The test allows 0.5.
A migration that rewrites a table still runs whole in its place.

**Test.** `known-issues/operator/index-holds-up-payments.py` is expected to fail.
