# The wallet's words about being offline were wrong

A model found this, in the part `wallet`.

**How it showed.** The join screen said that a link works while the inviter is offline, which is false with no hosts. A credit limit that failed said "0 of 1 storage members answered", and not that it wasn't saved.

**Cause.** The page showed the node's errors as they came.

**Fix.** The screen says what a link needs. `no_quorum` is put as "That wasn't done", and an unknown outcome as such.

**Cost.** Nothing.

**Test.** `examples/tallyfield/browser/trouble.test.js`: "with the ledger's keeper away, the page says that nothing was done".
