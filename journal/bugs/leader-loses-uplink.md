# A leader that has lost every relay keeps the lead

A model found it, testing the core (`core`). [Forwarding](../routes.md) has since replaced the handover below.

**How it showed.** Three voters on a LAN have direct paths, and the leader alone loses its way to the relay. No member outside commits again. The error said "none of them can lead", and `doctor` advised `recover`.

**Cause.** The followers hear the leader, so they elect no other, and nothing made it hand over.

**Fix.** A follower that has a relay volunteers when a member insists on a leader. A leader that has none asks for volunteers each second, and hands over to one that has had a relay and a majority for 25 s. A follower with no relay names no distance, so it can't draw the lead back. The script's phone now commits after 27 to 32 s.

At first a flapping link still moved the lead, since the leader rested its relay for up to 15 s and so missed its return. It now tries the relay again while it asks.

A second model (`late-last`) found that the lead also moved when only one voter of three had a relay. That helped no remote member, and stopped one that had a direct path only to the old leader. A majority must now have relays, [as a volunteer counts them](stranded-leader-keeps-lead.md). `TestTheLeadStaysWhileOnlyAMinorityHasARelay` fails without that.

**The diagnosis.** Followers name their leader to an insistent probe, so the error and `doctor` name it in [the case that stays open](member-cut-from-leader.md). `doctor` no longer advises `recover` while a majority answers. The test of this showed another fault: a voter that had just been asked again counted as silent, which gave "0 of 3 answered" in 5 runs of 20. It now gets the time to answer.

**Cost.** Four new fields, which earlier releases ignore: nothing moves unless the leader and a majority besides it are of this release. A follower sends one more message at most every 4 s while members insist. A leader without a relay exchanges a few each second while there are volunteers. The heir may be metered or distant, and a member that had only a direct path to the old leader must find the new one. An heir that was tried is passed over for 5 minutes.

**Tests.** `internal/device/node/uplink_test.go`, `TestAMemberThatCannotReachTheLeaderIsToldSo` and `TestTheDoctorNamesALeaderThatIsOutOfReach`. None fails without the rule about distance, which matters only for a voter that was lately too slow to lead.
