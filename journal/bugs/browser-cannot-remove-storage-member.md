# A browser couldn't remove a member with storage

A model found this, in the part `browser-fixes`.

**How it showed.** `remove` said to try again once the others had taken over, for ever.

**Cause.** Only a node took the storage away first.

**Fix.** Both call `txn.Remove`. A browser's attempts need a key each: under one key, the first refusal was given again until the time ran out.

**Cost.** None: the removal never succeeded before.

**Test.** In `web/test/mishaps.test.ts`: "an admin's browser removes a device that votes".
