# A member that reaches every voter but the leader commits nothing

A model found it, testing the core (`core`). The outage ended when [voters began to forward packets](../routes.md). What follows is from before that.

**How it shows.** The leader can't reach one of two relays, and a phone can't reach the other. The phone gets `no_quorum` for as long as that lasts, while all others commit. `recover` on that phone went through beside the working majority.

**Cause.** Writes and read indexes go only to the leader, and the followers hear it, so they elect no other. `recover` took any failed read for a lost majority.

**Fix.** Only for `recover` and [the diagnosis](leader-loses-uplink.md). `recover` refuses while most voters say that they vote, unless `--lost` names them.

**Cost.** If most voters run but can elect nobody, `recover` needs `--lost`. Its error gives the flags.

**Why the rest is open.** A follower that passed requests on would have to prove whose they are, since a leader knows a member only by its session. A handover at a member's request needs a new message, and two members that are cut off from different voters would pass the lead back and forth, stalling everyone each time. Neither was tried.

**Tests.** `TestARecoveryIsRefusedBesideAMajorityWhoseLeaderIsOutOfReach`, and `TestAMemberThatReachesEveryVoterButTheLeaderCommits`, which is expected to fail.

**A second try.** At first the refusal counted the last answer of a voter that had just stopped, and `TestAHostThatReturnsAfterARecoveryCanBeAddedAgain` failed in 65 runs of 400. It now searches once more, which makes a refusal 4 s slower, and none of 400 failed.
