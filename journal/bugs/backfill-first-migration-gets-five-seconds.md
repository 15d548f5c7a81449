# A migration that filled a column first got only 5 s

A model found this, in the part `connectors`.

**How it showed.** An `UPDATE` of 10 s and then a `CREATE INDEX` was `too_large`. In the other order they committed.

**Cause.** The longer time began when the first definition was reached.

**Fix.** A program that has a definition, from a member who may make one, has that time from its start.

**Cost.** Such a member's slow programs are read once more. Quick ones are not.

**Test.** `TestAChangeOfSchemaHasItsTimeFromItsFirstStatement`.
