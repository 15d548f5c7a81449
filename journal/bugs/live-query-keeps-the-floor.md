# One running read kept the floor from every strand

A model found this, in the part `memory-fixes`.

**How it showed.** On a node of 256 MiB, an endless live query had another strand's writes of 10 MB refused for good.

**Cause.** The limit of 30 s on the floor was looked at only between statements, and [a live query's run had no end](live-query-never-ends-its-run.md).

**Fix.** Besides that run's limit, the watchdog stops any other read without a time limit that has had the floor for 30 s while another owner waits. It gets `overloaded`.

**Cost.** A long, large read can fail on a busy node. Until it is stopped, others' large work still gets `overloaded` after 10 s.

**Test.** `TestARunningReadGivesUpTheFloorOnlyOnceOthersWait`.
