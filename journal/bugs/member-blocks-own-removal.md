# A member with only `read` could keep admins from removing it

A model found this, in the part `ops`.

**How it showed.** A member renamed its own device without pause. Each `remove` was refused for 30 s with "is still a voter", of a device that never was one.

**Cause.** A device counted as perhaps seated while any change of the roster was in flight.

**Fix.** It counts so only until its own loss of storage has been applied.

**Cost.** Nothing.

**Test.** `TestAStreamOfChangesToTheRosterHoldsUpNoRemoval` in `node`.
