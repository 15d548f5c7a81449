# Optimistic and chained transactions couldn't begin on a replica that was far behind

A model found this, in the part `phones`.

**How it showed.** A phone whose copy had paused paid with `Begin()`, but got `catching_up` from `Begin(Optimistic())` and `Begin(Chained())`. So did the second attempt of `Update`.

**Cause.** Only the default level could run on a voter beside the old replica. The others waited for the replica.

**Fix.** They take the same path. Its answers all hold at one fresh position, which is more than those levels promise. They keep their level's label, and say if the replica's position lacks the device's own commits. At first they did neither, which the lab's checker caught.

**Cost.** A round trip for each statement, where it had failed. A ninth such transaction that is open at once still waits for the replica, since a voter keeps few sessions for a device.

**Test.** `TestEveryWayToBeginPaysFromAReplicaThatIsFarBehind` and `TestAnUpdateIsRetriedFromAReplicaThatIsFarBehind`. A ninth [now waits only for a place](ninth-transaction-waits-for-the-copy.md).
