# Four refusals stopped a repair for good

A model found this, in the part `pools`.

**How it showed.** The four best hosts had their share of a creator's strands. The fifth was empty, and was never asked.

**Cause.** A move asked four hosts and gave up, and the next move ranked them alike.

**Fix.** It asks every candidate.

**Cost.** A move waits up to 6 s for each host that reports to the pool but doesn't answer it.

**Test.** `TestARepairAsksEveryHostAndCommitsNothingWhileAllRefuse`.
