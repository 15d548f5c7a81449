# A host that had been too full to delete a copy kept it

A model found it, testing the operator's tools.

**How it showed.** A pool moved a small strand off a wholly full host. With room again, the host kept its copy, and a drain never ended.

**Cause.** It tried only when the strand signalled, and a removed strand soon stops.

**Fix.** A deletion that fails is tried again by a timer.

**Cost.** None.

**Test.** `TestAHostThatWasTooFullToDeleteItsCopyDoesSoLater`.
