# A relay's new pass reached those whom it was to lock out

A model found this, in the part `network`.

**How it showed.** One guest of a host listed a relay's new pass. The host wrote it into another guest's strand, which had the old one.

**Cause.** All strands share the connection to a relay, and it offered whichever pass worked.

**Fix.** A strand takes a new pass only if the node was started with it, or a link to that strand gave it.

**Cost.** Nothing.

**Test.** `TestAStrandTakesOnlyAPassThatItOrTheNodeWasGiven` in `discovery`.
