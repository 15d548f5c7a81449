# A killed import kept its pages

A model found this, in the part `operator`.

**How it showed.** A node was killed during `create --from`. The pages stayed on its disk, and no command showed or deleted them.

**Cause.** Pages were written before the membership, and nothing recorded them meanwhile.

**Fix.** A founding begins with the note that an erasure leaves, and the batch that saves the membership deletes it.

**Cost.** One more sync for `create`. Files that an earlier release left stay: pages with no membership are also what damage leaves, and may then be the last copy.

**Test.** `TestANodeKilledAtAnyStepOfAFoundingKeepsNoPagesWithoutAStrand`.
