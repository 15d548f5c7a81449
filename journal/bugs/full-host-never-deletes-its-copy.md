# A removed host with a full disk never deleted the copy that would give it room

A model found this, in the part `pools`.

**How it showed.** A read there gave `removed`, while `forget` said that it was still a member.

**Cause.** A device went only by its saved membership, which it could not write.

**Fix.** On a full disk it holds the voters' word of its removal in memory, and acts on it.

**Cost.** If it restarts before there is room, it must hear of the removal again.

**Test.** `TestADeviceWithAFullDiskActsOnItsRemoval`.
