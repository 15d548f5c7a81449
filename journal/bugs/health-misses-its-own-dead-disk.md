# `/health` missed the host's own dead disk

A model found it, testing the operator's tools.

**How it showed.** ext4 shut down under a host whose strands were idle, and `/health` went on giving 200.

**Cause.** An open strand counted as able to vote unless one of its own writes was late, or the disk was full.

**Fix.** While the store is repeating any refused write, or one has hung, the host counts itself absent from all its strands.

**Cost.** Its fellows still learn of it only when a strand is written.

**Test.** `TestHealthCountsAFailingDiskAgainstStrandsThatAreIdle`.
