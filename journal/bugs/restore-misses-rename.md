# A table that was renamed during `restore` outlasted it

A model found this, in the part `ops`.

**How it showed.** After a rename from `sales_v1` to `sales_v2` beside a restore, the strand had both tables.

**Cause.** The restore's guard compared only the number and total length of the definitions.

**Fix.** It compares the kinds and names themselves, which are all that its `DROP`s depend on.

**Cost.** The list of names travels in the transaction.

**Test.** `TestARestoreIsOvertakenByARename`.
