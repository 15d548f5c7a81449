# A pool left most of its own voters at one site

A model found this, in the part `pools`.

**How it showed.** Seven hosts joined site by site. The first site was lost, and the pool with it.

**Cause.** Sites counted only when a seat was filled or dropped, so the first five to join kept theirs.

**Fix.** A settled pool adds a sound host whenever that could take the place of one at a more crowded site. It waits for its vote, and then drops the worst.

**Cost.** A few more changes of the pool's voters as hosts join.

**Test.** `TestThePoolsOwnVotersSpreadOverSitesAndThenStay`.
