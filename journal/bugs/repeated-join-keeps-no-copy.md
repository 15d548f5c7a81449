# A join kept the `--no-copy` of an interrupted one

A model found it, testing membership and the network (`network`).

**How it showed.** After a kill during `join --no-copy`, a join by a link for storage was told to "join again without --no-copy".

**Cause.** A later try replaced the unfinished one's link and name, but not that choice.

**Fix.** It replaces that too, and a try that fails puts all three back. A device whose earlier link may have given it storage goes on wanting a copy.

**Cost.** None.

**Test.** `TestTheJoinThatAdmitsADeviceSaysWhetherItKeepsACopy`.
