# The shell's .schema failed with no copy

A model found it, testing the clients and connectors (`clients`).

**How it showed.** It asked for a copy, and completion knew no names.

**Cause.** Both always read stale.

**Fix.** With no copy they ask a storage device.

**Cost.** None.

**Test.** `copy.txtar`.
