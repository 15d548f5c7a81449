# After the old history was chosen, a running feed went silent

A model found this, in the part `field`.

**How it showed.** A consumer followed a recovered strand, and an admin chose the old history. The feed gave nothing more and didn't end. A restarted one got `invalid`.

**Cause.** The feed read on only when the strand's position passed its cursor, and a recovery's positions are far beyond any that the old history will reach.

**Fix.** It asks whenever the two differ, and a cursor beyond the strand's position gives `history_gone`. [A cursor now goes with a tenure](../feed-cursors.md).

**Cost.** One more query at each step of a replica that is behind its device's feed.

**Test.** `TestAFeedEndsWhenAnotherHistoryIsChosen`.
