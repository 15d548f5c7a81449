# The shell kept the key of an unsettled COMMIT to itself

A model found it, testing the clients and connectors (`clients`).

**How it showed.** It said only to check before repeating.

**Cause.** The hint was a fixed text.

**Fix.** It gives the key, and the request that withdraws it.

**Cost.** None.

**Test.** `TestACommitThatCannotBeSettledNamesItsKey`.
