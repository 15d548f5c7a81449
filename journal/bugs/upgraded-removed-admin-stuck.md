# A removed admin's outbox stayed false after the upgrade

Found by a model that reviewed the changes to recovery (`review-e`).

**How it showed.** A folder in which `9df918d` had left [a removed admin on its own history](removed-admin-outbox-stuck.md) still showed a false "committed", kept a write queued for ever, and could not be forgotten.

**Cause.** The fix acts on an appeal's ruling, and that release had closed the appeal.

**Fix.** A device that is removed and yet its history's only voter opens the appeal again when it starts.

**Cost.** None.

**Test.** `TestARemovedAdminThatAnEarlierReleaseLeftOnItsOwnHistorySettlesItsOutbox`.
