# A device never got past an entry that its disk refused

A model found this by reading, and it was then reproduced.

**How it showed.** A strand grew by 56 MB and deleted it again. A phone with 66 MB free never caught up, though the present state was tiny.

**Cause.** The phone tried the same entry for ever. The lead blamed the copy's choice of the log, but with so short a gap the feed never began a copy at all.

**Fix.** If only the entry is too large, and the disk and quota are not full, the feed and the copy both turn to the pages, as they do for an entry that is too large for memory. The copy still refuses a state that doesn't fit.

**Cost.** Such a device compares pages with a voter where it used to wait.

**Test.** `TestACopyTakesThePagesWhenItsDiskRefusesAnEntryOfTheLog`.
