# Another write passes for a repeat if half of its digest is the same

A model found this by reading the manual's limits, in the part `keys`.

**How it showed.** A key that was used again for another write gave the first one's commit, and no error, once in 4×10⁹ times. A search of about 10⁵ amounts finds two such payments.

**Cause.** A transaction's digest has 64 bits, and a key's page kept 32, to save room.

**Fix.** The page keeps all 64. A wider record was the plain way, but a phone of level 2 reads these pages to tell which of its queued writes have been judged, and would have found them damaged.
So the high halves follow the records, in what was padding. An old page has zeros there, and its keys are compared by their low halves until they expire. Nothing is migrated.

**Cost.** A key takes 27.3 bytes and not 22.9, and a keyed payment's delta 155 and not 148. The test of a key's size has its limit raised from 24 to 28.

**Tests.** `TestAnotherPaymentWithHalfOfTheDigestIsNoRepeat` and `TestAPageOfLevelTwoKeepsItsHalfDigestsBesideWholeOnes`.
