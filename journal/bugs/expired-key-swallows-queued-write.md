# Last year's key swallowed this year's queued payment

A model found this, in the part `connectors`.

**How it showed.** A standing order used `rent-january` again a year later. It was given the old id and `committed`, and paid nothing.

**Cause.** An entry answered for its key until it was dismissed, however long after the strand had dropped that.

**Fix.** A settled entry answers only while it is younger than the keys' lifetime, by both the device's clock and the strand's. After that the repeat is queued, and the leader decides, so a fast clock can't make anything commit twice. An entry with no verdict answers at any age, since it has yet to be sent or settled.

**Cost.** None.

**Test.** `TestAnEntryAnswersForItsKeyOnlyWhileTheStrandWould`.
