# A browser that had no room to mend its outbox said that it had joined nothing

A model found this, in the part `devices`.

**How it showed.** A page started over its quota, and the file of one queued write was lost. Every call gave `not_found`, even once there was room, and the wallet showed its welcome.

**Cause.** Any failure to start, other than `internal`, was taken for that of an unfinished join.

**Fix.** If the records hold a finished join, calls give the failure itself, and each tries to start again. That still left it unable to read. So the entry that stands in for a lost one is now kept in memory alone if there is no room for it. It follows from what is stored, so the next start makes it again, and its verdict replaces it.

**Cost.** None.

**Test.** In `web/test/mishaps.test.ts`: "a device that has no room to mend its outbox…".
