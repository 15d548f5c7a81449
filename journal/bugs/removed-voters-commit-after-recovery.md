# Voters that a recovered strand had removed came back, and went on committing

A model found it, testing the operator's tools (`operator`).

**How it showed.** After `recover`, the admin removed the lost voters, as the manual says. They returned beside the running survivor. Minutes later they still acknowledged writes, which were lost.

**Cause.** Only the founder's summons made an old voter follow, and that goes to no removed device. The survivor's appeal did reach them. They confirmed the recovery, which closed the appeal, and stayed where they were.

**Fix.** A voter that has confirmed a recovery asks the others by itself, until it has followed or they dispute it. The confirmation was on disk already, so that outlasts a crash.

Summoning removed voters too would have needed the founder to be awake. Keeping the appeal open until they had followed would have let a thief halt devices over a recovery that had been confirmed.

**Cost.** None.

**Tests.** `TestVotersThatARecoveryHasRemovedStopWhenTheyReturn` and `TestRemovedVotersThatCrashAfterConfirmingARecoveryStillFollowIt`.
