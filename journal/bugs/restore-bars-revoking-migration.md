# After a restore, a migration that revoked a right was refused for good

A model found this, in the part `apps`.

**How it showed.** It revoked the right to a renamed table. Run again after a restore, it gave `invalid`, and kept out all later ones.

**Cause.** The check for misspelt revocations saw neither the table nor the right, which the first run had taken.

**Fix.** A migration that is in [the roster's list](restore-swaps-replaced-migration.md) has passed that check already.

**Cost.** None.

**Test.** `TestAMigrationRevokesAgainAfterARestore`.
