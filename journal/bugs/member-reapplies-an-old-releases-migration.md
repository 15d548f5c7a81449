# A member applied again a migration that the last release had run and an admin had restored away

A model found this, in the part `mixed`.

**How it showed.** The last release ran three signed migrations. After the upgrade an admin restored a backup from before the second, which deleted rows. A `read` member's `migrate` ran it again.

**Cause.** [The guard](old-app-undoes-a-restore.md) knew only the migrations that have a step in the settings, and the last one. Earlier releases keep no steps, and this one keeps 64.

**Fix.** The settings keep the highest version and number that have run with no step. A migration that is above neither counts as having run.

**Cost.** A replacement with a number below that floor needs a member with `schema`, as one with the same number does.

**Test.** `TestAMigrationIsKnownToHaveRunThoughNoStepListsIt`.
