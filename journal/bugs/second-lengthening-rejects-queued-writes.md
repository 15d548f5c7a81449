# Lengthening the keys' life again brought back the first, short one

A model found this, in the part `client-fixes`.

**How it showed.** Keys went from an hour to 7 days, and three weeks later to 30. For a week, a keyed write that waited an hour was rejected. No release had this.

**Cause.** The roster kept one pair: the shortest recent life, and the latest end of any.

**Fix.** It keeps a pair for each lengthening, up to 16, and beyond that merges the oldest.

**Cost.** A few bytes in the settings.

**Test.** `TestEachShorterLifeOfKeysEndsWithItsOwnKeys`.
