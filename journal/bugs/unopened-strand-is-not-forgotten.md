# `forget` can't delete a strand that can't be opened

A model found it, fixing [the same for a guest](unopened-guest-stays.md). **It is open.**

**How it shows.** A device has left a strand, whose page file it may no longer open. `forget` fails with that cause, and works once the file is readable again.

**Cause.** `forget` opens the strand, to see that the device has left, and to save any commits that only it holds.

**Why it stays.** No fix was tried. Deleting the strand unopened could lose those commits, and `forget` has no `--force` by which to accept that.

**Test.** `TestAStrandThatWasLeftAndCannotBeOpenedCanBeForgotten`, which is expected to fail.
