# Two `recover` calls at once on one device both ran

A model found it by reading, while testing the core (`core`), and a test then showed it.

**How it showed.** The first call's address was that of a history which had already ended.

**Cause.** The need for a recovery was checked before the wait for the other call.

**Fix.** A call fails if the device's history has changed since that check.

**Cost.** None.

**Test.** `TestTwoRecoveriesAtOnceOnOneDeviceMakeOneHistory`.
