# Kysely's `Migrator` ran a migration twice

A model found this, in the part `browser`.

**How it showed.** Two tabs started together, and a change to cents turned 5 into 50,000.

**Cause.** The stock SQLite adapter takes no lock and uses no transaction, since it expects one connection.

**Fix.** The `Migrator` is refused, with a pointer to `migrate`. A lock in a row would outlive a tab that closes.

The first fix ran the migrations in one transaction, so that the loser conflicted. A model broke that three ways, in the part `browser-fixes`: a migration's own transaction failed, its `insertId` was silently missing, and one that filled a column never committed while anybody paid.

**Cost.** An app that used it must write its later migrations as SQL files.

**Test.** In `web/test/answers.test.ts`, "is refused Kysely's Migrator".
