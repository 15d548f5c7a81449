# An interrupted `dev` could not start again

A model found it, testing the operator's tools (`tops`).

**How it showed.** After Ctrl-C during its first start, each later run in that folder failed for a day with "the name is taken by the open invitation".

**Cause.** Each run made a new invitation that fixed the node's name, and the one that was left open still held it.

**Fix.** The invitation has no name, and the node gives its own as it joins.

**Cost.** The unused invitation stays listed until it expires. A node whose own folder has been deleted still can't come back under its name: delete the whole folder.

**Test.** `TestAJoinThatWasInterruptedLeavesItsNameFree`.
