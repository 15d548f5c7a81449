# After a slow spell, callers with short deadlines never got a chain again

A model found this, in the part `phones`.

**How it showed.** Eight callers with deadlines of 500 ms made 1,931 payments in 10 s. Half a minute after some spells at a round trip of 400 ms, they made 18.

**Cause.** The gate passes over a caller who has under one and a half trips left. Only a chain corrected that estimate, and none could start.

**Fix.** The estimate lapses, like the gate's other memories of load, when there has been no chain for `timing.LoadMemory`. On a network that stays slow, a few such callers then get `unknown_outcome` in place of a plain timeout, until it is learnt again.

**Cost.** Those few unknown outcomes.

**Test.** `TestASlowSpellKeepsNobodyOutForGood`.
