# Phones stayed with a feed that lagged ever further

A model found it, testing the core (`core`).

**How it showed.** With one voter on a link slower than the writes, the fresh reads of the phones that it fed took 12 s or failed, though a majority was current.

**Cause.** Any entry from the source counted as progress, however old.

**Fix.** The follower times the source's way to one index that is known to be committed. If that is slow, it asks, and leaves unless the answer shows the index. Time alone was the first idea, but a phone's own slow link looks the same, and it would have thrown away what was crossing at each move. So the notice that overtakes the entries now says how far the source has got.

**Cost.** A source of an earlier release doesn't say that, so a phone on a slow link may leave it needlessly.

**Test.** `TestAPhoneLeavesASourceThatLagsEverFurther`.
