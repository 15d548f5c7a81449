# A large write was rejected for rows from its own future

A model found this, in the part `ledger`.

**How it showed.** Rows were stamped with the strand's time, under `CHECK (shipped >= ordered)`. A large `UPDATE` of `shipped` was finally rejected about half the time, though the check held in every serial order.

**Cause.** A trial takes its snapshot after any wait, but kept the time of the write's first turn. Its failure is a verdict.

**Fix.** It reads the strand's time after taking its snapshot. Its capabilities were as old, so if they have changed since, a `forbidden` is left to the second run. That half was found by reading, and has no test.

**Cost.** None.

**Test.** `TestATrialSeesNoRowFromItsFuture`.
