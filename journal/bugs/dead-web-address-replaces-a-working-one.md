# `relays add` replaced a working address for browsers with a dead one

A model found it, testing membership and the network (`network`).

**How it showed.** An admin gave a listed relay's address with the wrong port for browsers. It committed, and pages stayed cut off after it was put right.

**Cause.** The guard compared only the host, port and pass, and never tried a WebSocket.

**Fix.** Every address that a change drops or relies on is tried in each way, by removals too. See [the design](../changing-relays.md).

**Cost.** An admin can't remove the only relay that takes browsers while it runs and any member keeps no copy.

**Test.** `TestAnAddressThatWorksForBrowsersIsNotGivenUpForNone` and `TestAChangeLosesNoKindOfMember`.
