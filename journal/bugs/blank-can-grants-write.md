# A blank list of capabilities gave the default

A model found this, in the part `connectors`.

**How it showed.** `invite --can ","` gave `write`.

**Cause.** It parsed as the empty set, which asks for the default role.

**Fix.** A list that is given and names nothing is refused, in browsers too.

**Cost.** None.

**Test.** `TestCapabilitiesThatWouldBeMisreadAreRefused`.
