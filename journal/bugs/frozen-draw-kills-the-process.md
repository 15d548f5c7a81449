# Stopping a slow write could end the whole process

A model found this, running the API's tests under the race detector on a loaded machine.

**How it showed.** `fatal error: unknown caller pc`, beneath `vgetrandom`, in two runs of seven.

**Cause.** The watchdog stops a run by freezing its SQLite's memory, and recovers from the fault. SQLite draws random bytes for its journal, and the library had the system write them straight into that memory. Linux does that in code of its own inside the process, where Go can't recover. Seeding row ids had made each journal's header a new draw.

**Fix.** The bytes are drawn into Go's memory, and copied.

**Cost.** One small allocation for each draw.

**Test.** `TestMemoryThatIsFrozenDuringARandomDrawOnlyPanics`. It crashes without the fix on Linux 6.11 and later.
