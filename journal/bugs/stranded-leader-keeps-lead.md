# A leader with no relay keeps the lead if it reaches only one follower

A model found it, testing the core (`tcore`). e5f4edc had undone that part of [the handover](leader-loses-uplink.md).

**How it showed.** The leader loses its relay. Both followers keep theirs, but only one has a direct path to it. Remote members got `no_quorum` for as long as that lasted.

**Cause.** The leader wanted a majority of volunteers, and a voter that it can reach only by a relay can't volunteer.

**Fix.** The volunteer does the counting. It passes the leader's question on to the other voters, and answers only while it and those that have a relay are a majority. That replaces its probes, and the leader's own count. The script's phone now commits after 32 to 33 s, in all three of its forms.

**Cost.** A question and an answer each second between the followers, while the leader asks.

**Tests.** `TestALeaderWithoutARelayHandsOverThoughItReachesOnlyOneFollower` fails without it. `TestTheLeadStaysWhileOnlyAMinorityHasARelay` still holds.
