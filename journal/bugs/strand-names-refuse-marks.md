# Hindi, Thai and Tamil names were refused

A model found this, in the part `connectors`.

**How it showed.** `create` said that they were not letters.

**Cause.** The pattern left out combining marks.

**Fix.** It takes them after the first letter.

**Cost.** An older release that joins such a strand calls it `strand`.

**Test.** `TestAStrandsNameMayHaveVowelSigns`.
