# One commit made a voter run all devices' live queries at once

A model found this, in the part `stress`.

**How it showed.** Sixty devices with no copy watched a sort of 13 MB. One insert took their storage device from 100 MiB past 700, and it was killed.

**Cause.** A look for a change took none of the turns that bound remote reads.

**Fix.** Looks wait in the same admission, behind the reads that someone awaits. The same case now peaks at 197 MiB.

**Cost.** Heavy looks queue.

**Test.** `TestALookForAChangeWaitsForATurn`.
