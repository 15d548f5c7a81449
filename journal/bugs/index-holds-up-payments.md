# A migration or an index build holds up every payment

A model found this by reading, and it was then reproduced. It is open.

**How it showed.** Payments went on during a slow migration's trial. One then waited 39 s for its second run. None was lost or repeated.

**Cause.** A write that succeeds runs again in its place in the order, and a strand has one writer.

**Why it is open.** No fix was built. [The trial's pages can't be adopted](../large-writes.md), since any payment meanwhile may take the same page numbers, and a new index must cover its rows.
Running the payments again on top of the trial would move commits that have been acknowledged. Building an index in steps needs a SQLite that can keep a partly built one.

**Test.** `known-issues/operator/index-holds-up-payments.py` is expected to fail.
