# An emptied device that was mended with links got two strands' names swapped

A model found this, in the part `review-a`.

**How it showed.** A phone with no relay of its own was in two strands called `club`, the second as `club-2`. It lost its disk, and opened a fresh link to each, the second first. That became `club`, and its program's writes went to the wrong community.

**Cause.** Only tickets carried the name that a device had given a strand. A link has the strand's own, and the device then recorded that over its alias.

**Fix.** When a member redeems a link, the result also says what it called the strand, and it takes that name before it counts as joined. Reading the name from the first copy would have left the wrong one in use for as long as that takes. A device that is admitted anew loses its old alias, so a repeat of that redemption can't rename it.

**Cost.** One new field, which an earlier release's leader ignores: the link's name then stands. The strand also has that name until the redemption is answered.

**Test.** `TestStrandsThatComeBackByLinksTakeTheNamesThatTheyHad`.
