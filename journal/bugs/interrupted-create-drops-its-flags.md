# An interrupted `create` left a strand without its history or its pool

A model found this, in the part `user`.

**How it showed.** After Ctrl-C the strand was listed as ready, and the command could not be repeated.

**Cause.** The later steps ended with the request, and the advice on how to finish them went to a caller who had left.

**Fix.** Once the strand exists, the node takes the other steps whether or not anyone waits. The caller gets `unknown_outcome`.

**Cost.** A cancelled call may still add hosts. A node that is stopped in that moment still leaves the steps undone.

**Test.** `TestACreateThatIsInterruptedStillHandsItsStrandToThePool`.
