# A successor without `--web` cut browsers off for good

A model found it, testing membership and the network (`network`).

**How it showed.** A relay that took browsers retired to one that didn't. Pages got `no_quorum`, even after the successor was corrected.

**Cause.** Nothing looked at an address's part for browsers. Storage also left a retired relay as soon as it had another, and a browser overwrote its list with one that it couldn't use.

**Fix.** The successor is listed beside the retired relay until others serve every kind of member. Storage stays at a retired relay while that is listed. A device keeps its former addresses until a new one has served it. See [the design](../changing-relays.md).

**Cost.** If such a relay is switched off and its successor never takes browsers, its dead entry stays until an admin removes it.

**Test.** `TestARetiredRelayStaysUntilOthersServeEveryKindOfMember`, `TestStorageStaysAtARetiredRelayForAsLongAsThatIsListed` and `TestADeviceThatCanUseNoneOfANewListFallsBackOnTheOld`.
