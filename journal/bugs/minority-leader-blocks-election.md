# An idle leader that one follower hears keeps a majority from electing

A model found it, testing the core (`tcore`). 9df918d has it too.

**How it showed.** Of four voters, or five with one down, the leader is cut off from all but one while the strand is idle. Those two go on exchanging packets, as for another strand. Nobody committed for as long as that lasted, though the other three reached one another.

**Cause.** That follower hears the leader's node, so it ignores the candidates, and pings the leader, which says that it leads. A leader stepped down only if it had an entry that it couldn't commit, and nobody who reached it had the majority to send one.

**Fix.** A leader that is pinged makes sure that it hears a majority, and steps down after 2 s without one. The script's phone now commits after 3 s, in all four of its forms.

**Cost.** With four or more voters, a ping can cause a heartbeat to each follower that has been silent. With three, the pinger makes the majority. The leader needs this release.

**Test.** `TestAnIdleLeaderThatOnlyOneFollowerHearsMakesWay` fails without it.
