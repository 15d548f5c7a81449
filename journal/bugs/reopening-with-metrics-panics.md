# Opening a node again with its registry panicked

A model found this, in the part `connectors`.

**How it showed.** With `Config.Metrics`, `Open` panicked after a `Close`, or after an `Open` that had failed.

**Cause.** Nothing unregistered the collectors.

**Fix.** They are noted as they are registered, and go when the node closes, fails to open or is replaced. A registry's refusal is an error.

**Cost.** None.

**Test.** `TestARegistryHoldsANodesMetricsOnlyWhileItIsOpen`.
