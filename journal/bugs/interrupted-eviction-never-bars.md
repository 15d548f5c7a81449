# An eviction that was interrupted never barred its guest

A model found this, in the part `operate`.

**How it showed.** The power failed just after the host had left. It then deleted the guest by itself, the repeat gave `not_found`, and the admin added the host again.

**Cause.** The bar was written after the leaving.

**Fix.** It is written first, and lifted if the leaving is refused outright. A host finishes by itself an eviction whose bar it finds.

Cost: one more sync. To undo an eviction that is half done now takes `guests unbar` too.

**Test.** `TestAGuestIsBarredBeforeItsHostLeavesIt`.
