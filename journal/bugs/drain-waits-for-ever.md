# A drain that could not finish gave no reason

A model found this, in the part `user`.

**How it showed.** A strand's admin had kept out the only spare host. The drain said "1 strand to go", and `doctor` said `ok`.

**Cause.** Nothing reported a guest that had no candidate, or whose candidates had all refused.

**Fix.** The drain names such guests as `stuck`, and `doctor` warns of them on each of their hosts. Refusing the drain was dropped, since one guest's admin could then keep all the others from moving.

**Cost.** None.

**Test.** `TestARepairAsksEveryHostAndCommitsNothingWhileAllRefuse`.
