# A removed member that had followed a false recovery stayed on it after the upgrade

A model found it by reading, and a test then showed it.

**How it showed.** As [for the admin](upgraded-removed-admin-stuck.md): a false "committed", and a write that stayed queued.

**Cause.** The earlier release had closed the appeal, and the folder looks like that of any device that was removed after a recovery.

**Fix.** Each such device asks the former voters again, and heeds only the ruling that the recovery was false and that it has been removed. Opening a real appeal would have let a thief halt a device that was removed from a true recovery.

**Cost.** A removed device on a recovered history calls the former voters, in the end once an hour, until they answer or it forgets the strand.

**Test.** `TestARemovedMemberThatAnEarlierReleaseLeftOnAFalseHistorySettlesItsOutbox`.
