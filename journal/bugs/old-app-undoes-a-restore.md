# Any member's old app applied a bad migration again, after it had been restored away

A model found this, in the part `backups`.

**How it showed.** An admin restored the export from before a signed migration that deleted rows. A member with only `read`, whose app migrates as it starts, deleted them again.

**Cause.** A signature was enough whenever it was that migration's turn.

**Fix.** A migration whose version and number the strand has run before needs the `schema` capability. A replacement with a new number still needs only its signature.

**Cost.** After any restore from before a signed migration, an admin must migrate once, as members' apps can't. An admin's own old app can still apply it.

**Test.** `TestAnOldAppDoesNotApplyAMigrationThatWasRestoredAway`.
