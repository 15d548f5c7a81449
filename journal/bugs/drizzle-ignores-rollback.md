# In a Drizzle transaction, `rollback` succeeded and the writes committed

A model found this, in the part `browser`.

**How it showed.** An application ran the statement in place of calling `tx.rollback()`.

**Cause.** The adapter swallowed Drizzle's own three statements by their text, whoever sent them.

**Fix.** It swallows them only outside the application's function. Inside, they are refused as they are in capitals.

**Cost.** None.

**Test.** In `web/test/answers.test.ts`, "is refused the statements that would end a Drizzle transaction".
