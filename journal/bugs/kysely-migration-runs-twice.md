# Kysely's `Migrator` ran a migration twice

A model found this, in the part `browser`.

**How it showed.** Two tabs started together, and a change to cents turned 5 into 50,000.

**Cause.** The stock SQLite adapter takes no lock and uses no transaction, since it expects one connection.

**Fix.** The dialect's own adapter has the migrations run in one transaction. Each reads the list of those applied, so the loser gets `conflict` and commits nothing. `disableTransactions` is refused. A lock in a row was rejected, since it would outlive a tab that closes.

**Cost.** All pending migrations must fit in one transaction, and the loser must call again.

**Test.** In `web/test/answers.test.ts`, "has a Kysely migration run once".
