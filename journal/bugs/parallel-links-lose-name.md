# Links opened at once can cost a strand its name

A model found this, in the part `fixes`, while testing other fixes.

**How it showed.** An emptied device opened three links at once, and `club-3` came back with a suffix.

**Cause.** A join takes the link's name, or the next free one, until its redemption says what the strand was called. Another join held that name for the moment.

**Fix.** Such a name is provisional until the call returns, and a returning strand takes it. Joining one at a time would have put every join behind the slowest.

**Cost.** None.

**Test.** `TestLinksThatAreOpenedAtOnceCostNoStrandItsName`.
