# A join that `forget` cut short said that the node was closed

A model found it, and listed it as a lead.

**Cause.** Whatever waits on a strand that closes gets one error, which was worded for a node that stops.

**Fix.** The join says that the strand was forgotten. It is `invalid`, or `unknown_outcome` if its request had left.

**Test.** `TestAJoinThatIsForgottenSaysSo`. It doesn't reach the second code.
