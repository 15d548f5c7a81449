# Handing a strand over again brought back a host whose removal had begun

A model found this, in the part `pools`.

**How it showed.** `hosts remove` gave `unknown_outcome`, and the admin repeated `hosts pool`. The host voted again.

**Cause.** The hand-over adopted every host that the pool listed. The pool then finished the removal as its own, and so could add the host again.

**Fix.** A host with no storage is adopted only if it was the pool's already.

**Cost.** A host that lost its storage in a recovery, before the strand had a pool, must be added by an admin.

**Test.** `TestHandingAStrandOverAgainLeavesOutAHostWhoseRemovalHasBegun`.
