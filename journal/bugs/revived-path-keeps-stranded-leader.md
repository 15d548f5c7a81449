# A revived path keeps a leader that has no relay

A model found it, testing the network (`late-net`). It is still open. The fix for [idle direct paths](handover-strands-the-site.md) made it reach quiet strands. Busy ones had it already.

**How it showed.** A quiet strand's leader lost its relay, and its own user wrote once, 30 s later. With a follower of an earlier release, a remote member then got `no_quorum` for as long as it kept trying. With none, it waited 28 s for the handover. Before that fix it committed after 1 s.

**Cause.** The write revives the leader's direct paths. The followers hear it again and refuse an election, and their pings for the waiting member keep the paths alive. An earlier release takes no part in a handover.

**No fix was tried.** It would change elections or the mesh. The earlier fix stays, since without it that leader's own user gets `no_quorum`, and a site loses its direct paths.

**Test.** `TestAQuietStrandWithEarlierVotersReplacesALeaderThatHasLostItsRelays` is expected to fail. Its voters stand in for earlier ones by ignoring the question for volunteers.
