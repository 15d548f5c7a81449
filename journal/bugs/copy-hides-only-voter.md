# A running copy of an only voter hides it from its members

A model saw this while two copies of a device ran. **It is open.**

**How it shows.** A copy of a strand's only voter is started beside it. Within a minute the members get `no_quorum`, though the original still commits. Stopping the copy mends it in seconds, and nothing is lost.

**Cause.** A relay gives a device's place to the connection that asked last, so that a restarted device is reachable at once. That is the copy, which may not vote.
It was first put down to [standing aside](two-running-copies-stop-commits.md) for another strand's sake, but it is the same with no other strand.

**Why it is open.** The copy would have to give its place up. But a place is the device's and not a strand's, and among two voters [the place decides](two-voters-outlive-rival.md) which copy gets the seat. A device that votes in strands of both kinds would need each copy to be reached for some strands, and so messages and reservations that name a copy. No such change was tried.

**Test.** `TestMembersReachAnOnlyVoterBesideARunningCopyOfIt`, which is expected to fail.
