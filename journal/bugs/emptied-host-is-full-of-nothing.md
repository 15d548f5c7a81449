# An emptied host filled its places with strands that had replaced it

A model found this, in the part `pools`.

**How it showed.** A host lost its disk, and was back after its guests had moved. The pool counted three of three places as taken.

**Cause.** Its tickets brought each strand back, empty and removed. A host knew a dismissal only by the roster, which never came.

**Fix.** A host deletes a strand that a ticket has brought back and that has removed it, if it has no copy and no outbox.

**Cost.** None.

**Test.** `TestAnEmptiedHostDeletesTheStrandsThatHaveReplacedIt`.
