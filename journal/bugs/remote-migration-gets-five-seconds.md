# A migration in a remote transaction got 5 s for each statement

A model found it, testing the clients and connectors (`clients`).

**How it showed.** After `CREATE TABLE`, an `INSERT … SELECT` of 12 s was `too_large`, though it committed as a batch.

**Cause.** Each step started a watchdog with the short limit. The session's connection had no longer limit at all, and the node ended any call after a minute.

**Fix.** A step has the longer limit once its transaction has changed the schema, and its call lasts that long.

**Cost.** A member who may change the schema can hold one of a voter's turns for 2 minutes a step.

**Test.** `TestEachAnswerOfAMigrationGetsItsTime`.
