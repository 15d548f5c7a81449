# A joiner was sent rows that had been deleted before it was invited

A model found this, in the part `ledger`.

**How it showed.** Four devices had just copied the strand. A row was deleted, and a new member joined and was killed before its copy. After its restart, the row was in its page file.

**Cause.** A busy donor shares an older state with a newcomer, if that reaches the index which the newcomer asks for. This one had forgotten its index, and any could have left it out.

**Fix.** The donor offers no state from before the position at which its own roster admitted the receiver.

**Cost.** A crowd of joiners shares fewer states, as honest ones already did. A donor of an earlier release still takes the receiver's word.

**Test.** `TestAReceiverIsOfferedNoStateFromBeforeItJoined`.
