# A relay that was over half full cut a member off

A model found it by reading, while it built [spare reservations](../spare-reservations.md).

**How it showed.** A member that could use neither a voter's home nor its standby could not reach the voter at a third relay, though that had room.

**Cause.** The relay didn't know which reservations were spare, so it could make room for homes only by keeping half its places from spares.

**Fix.** It knows. A spare takes any free place. At a full relay a home takes a spare's place in the same ping, before any other home has to give way.

A relay that homes had filled still cut such a member off. But a voter keeps its connection there while it waits for a place, so a call for storage now goes to that.

**Cost.** A relay that spares have filled shows as full in its `reservations` gauge, though it still takes homes.

**Tests.** `TestAVoterIsFoundAtAThirdRelayThatIsOverHalfFull`, `TestAHomeTakesASparesPlaceAtOnceAndTheSpareComesBack`, `TestAVoterIsFoundAtAThirdRelayThatPhonesHaveFilled`.
