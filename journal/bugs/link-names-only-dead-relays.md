# A working strand's links named only dead relays

A model found this, in the part `ops`.

**How it showed.** Four dead relays ranked above the voter's live one, and every new link gave `no_quorum`.

**Cause.** A link took four relays by rank alone.

**Fix.** If not all fit, those that have failed the issuer are left out first.

**Cost.** None.

**Test.** `TestALinkNamesTheRelayThatWorksAmongManyThatDoNot`.
