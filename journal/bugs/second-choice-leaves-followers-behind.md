# A second choice of the old history left followers behind

A model found this, in the part `operator`.

**How it showed.** A seeded test of two recoveries found it, in 3 runs of 200. The earlier recovery was chosen over the later, and the old history over the earlier. The later one's followers then answered nothing.

**Cause.** Going back to a rival dropped the notice for the history that they had first come from, so they passed for newcomers, who need a link.

**Fix.** That notice is kept, and takes the rival for its recovery.

**Cost.** None.

**Test.** `TestTwoRecoveriesAndTheirChoicesEndInOneHistory`.
