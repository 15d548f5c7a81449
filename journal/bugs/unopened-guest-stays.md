# A guest that couldn't be opened was not listed, and couldn't be evicted

A model found it, in the operator's tools.

**How it showed.** A guest's page file belonged to root. `guests` left it out, and `guests evict --force` failed.

**Cause.** Both went through the strands that open, and deleting pages began by opening them.

**Fix.** `guests` lists it, with the size of its file and the error. A forced eviction bars and deletes it unopened. Only a strand with a recorded creator counts, so a member's own is never deleted that way.
`forget` still refuses, with the cause: it can't tell whether the device has left, or holds commits that it must save first.

**Cost.** A guest has a new field, `error`. The strand is not told, and counts the host as down.

**Test.** `TestAGuestThatCannotBeOpenedIsListedAndCanBeEvicted`.
