# A replica that a rolled-back strand had overtaken lost its commits without a word

[Tenures](../tenures.md) have since ended what this entry leaves open.

A model found it, testing the operator's tools (`operator`). **Part of it is open.**

**How it showed.** An only voter goes back to a snapshot unnoticed, while a phone that holds later commits sleeps, and then writes 40 MB. The phone catches up by copying pages. It saved no `abandoned-*` file, and its outbox said "committed" of a write that was nowhere.

**Cause.** A replica finds that it has diverged by a checksum at an index that it reaches, or by being ahead. A copy leaps over every such index.

**Fix.** The pages hold a row for each run of each device that has written, with the highest number that got a verdict. No row is ever deleted, and no number falls.
So before fetched pages are installed, their sessions are compared with the replica's. If one is missing or lower, and the pages have the offered checksum, the replica diverges in the usual way.
No format or message changes, so the donor may be of any release. A comparison that fails is logged, and the copy goes on.

**Cost.** Each copy over a sound replica reads both tables of sessions: 0.5 s for 200,000, in memory on a busy machine. A replica that diverges so saves its file while the fetched pages take disk too.

**What is open.** A device that runs on through the rollback, and writes again, takes its session past the lost numbers. A join has no session. If all the lost commits are such, the copy still overwrites them.
So does the copy that `recover` makes, which is not compared. To close this the donor must vouch for the replica's old head, by checksums that outlast its log, in a new format. That was not built.

**Tests.** `TestAReplicaThatARolledBackStrandHasOvertakenSavesItsCommits` and `TestAnOvertakenReplicaSavesTheCommitsOfAnotherDevice` fail without the fix, and the tester's rollback now passes on the real programs.
`TestAReplicaThatIsOnlyFarBehindAbandonsNothing` and `TestSessionsShowALostVerdictWhereverItsRowIs` guard against false alarms. `TestAnOvertakenReplicaSavesTheCommitsOfADeviceThatWroteOn` is expected to fail.
