# One strand's slow remote reads shut every other strand's out

A model found this, in testing limits under stress.

**How it showed.** Six read-only devices kept slow reads in flight. Of another creator's 16 reads of one row, on the same hosts, 10 got `overloaded` or `no_quorum`.

**Cause.** A node's 8 turns went to whoever came first, with no share for a strand. A read keeps its turn for 5 s of processor time, which is 40 s when eight share a core, and a newcomer waits only 3 s.

**Fix.** A free turn goes to the strand that has fewest, and there to the device that has fewest. Two more turns are only for strands that have none.
No reserve is enough by itself, since a few more strands would take it too. So a read that has waited a second stops the youngest slow read of a heavier user, and takes its turn. The older ones finish.

**Cost.** A slow read at a crowded host can get `overloaded` after it has begun.

**Test.** `TestSlowReadsLeaveATurnForALighterUser`.
