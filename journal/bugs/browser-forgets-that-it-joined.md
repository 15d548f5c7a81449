# A browser that had no room to mend its outbox said that it had joined nothing

A model found this, in the part `devices`.

**How it showed.** A page started over its quota, and the file of one queued write was lost. Every call gave `not_found`, even once there was room, and the wallet showed its welcome.

**Cause.** Any failure to start, other than `internal`, was taken for that of an unfinished join.

**Fix.** If the records hold a finished join, calls give the failure itself, and each tries to start again. That costs nothing. Such a browser still does no work until it has room.

**Test.** In `web/test/mishaps.test.ts`: "a device that has no room to mend its outbox…".
