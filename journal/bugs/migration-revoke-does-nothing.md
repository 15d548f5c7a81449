# A migration's misspelt revocation was applied, and took nothing

A model found this, in the part `connectors`.

**How it showed.** `from members`, `update:"accounts"` and `insert:t update:t` were signed and applied, and members went on writing.

**Cause.** A role that didn't exist was passed over, and any text was a table's name.

**Fix.** The leader refuses a revocation from a role that the strand lacks, or on a table that neither exists nor is named in the role. Signing, migrating and granting refuse a name in quotes or with a second verb. Refusing every revocation that takes nothing was simpler, but a restore has migrations run again on roles that it leaves as they are. Stored lists are read as before, since some hold such names.

**Cost.** If an admin has deleted a role from which a later migration revokes, that waits until the role is made again.

**Test.** `TestAMigrationThatWouldNotDoWhatItSaysIsRefused` and `TestCapabilitiesThatWouldBeMisreadAreRefused`.
