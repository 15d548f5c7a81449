# A busy member has a direct path only to the leader

A model found it, testing the network (`late-net`). It ended when [voters began to forward packets](../routes.md). Until then it limited the fix for [idle direct paths](handover-strands-the-site.md).

**How it showed.** A till wrote twice a second beside three voters on one LAN. About 50 s into a relay outage it got `no_quorum`, in 6 runs of 10. It went on only if it happened to have a direct path to a follower.

**Cause, by reading.** A punch needs 12 messages on one route, and a follower is called only every 30 s, to vouch for the leader. Only a relay can arrange a new path.

**No fix was tried.** A busy member could punch to a majority in advance, which would change the mesh and add to every member's traffic.

**Test.** `TestABusyMemberBesideTheVotersOutlastsARelayOutage`.
