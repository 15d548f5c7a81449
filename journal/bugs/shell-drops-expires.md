# The shell dropped `--expires` when it went back to `.queue`

A model found this, in the part `clients`.

**How it showed.** After `.stale` and `.queue`, a write was queued with no expiry, and committed after its time.

**Cause.** A change of mode replaced all the options.

**Fix.** It keeps the expiry.

**Cost.** None.

**Test.** `TestTheShellKeepsItsExpiryThroughOtherModes`.
