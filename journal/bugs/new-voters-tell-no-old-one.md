# Old voters that returned while the recovery's founder slept went on committing

A model saw it once, testing the operator's tools (`operator`), and the real programs then repeated it.

**How it showed.** New hosts took over after a `recover`, and the admin's phone slept. The old hosts came back at the same relay. A member that woke had five writes acknowledged by them, and lost.

**Cause.** Only devices that had made or followed a recovery called the old voters, and those answered no stranger.

**Fix.** A voter that has joined since puts the recovery to them too, and heeds no ruling. They judge a stranger's appeal if one of their admins has signed that recovery, and [then follow it](removed-voters-commit-after-recovery.md).

**Cost.** Each voter of a recovered strand calls the lost ones until they answer: once a minute for 30 days, and then once an hour. They may still commit for the minute until that call.

**Test.** `TestVotersThatJoinedAfterARecoveryTellTheOldOnesOfIt`.
