# A running copy of an only voter hid it from its members

A model saw this while two copies of a device ran.

**How it showed.** A copy of a strand's only voter was started beside it. Within a minute the members got `no_quorum`, though the original still committed, until the copy was stopped.

**Cause.** A relay gives a device's place to the connection that asked last, so that a restarted device is reachable at once. That is the copy, which may not vote.

**Fix.** We had thought that the copy must give its place up, which would take reservations that name a copy. But the original can simply ask last. An only voter that is displaced, and still has its seat three seconds later, makes a new connection.
The copy is in doubt, so it doesn't do the same. It [stands aside](two-running-copies-stop-commits.md), and members who had reached it call again. No message has changed.

**Cost.** The copy reaches nobody in any strand while the original runs. If each is the only voter of some strand, they take turns at the place, at gaps that grow to ten minutes.

**Test.** `TestMembersReachAnOnlyVoterBesideARunningCopyOfIt`.
