# One start without `device.key` cost an only voter its seat

A model found this, in the part `ops`.

**How it showed.** The node silently became another device. With the true key back, its strand had no quorum until `recover`.

**Cause.** A key was made whenever there was none, and the seal covers the device, so each change counted as a copy.

**Fix.** A folder that has records and no key is refused before anything is written.

**Cost.** Deleting the key is no way to a new identity: that takes an empty folder.

**Test.** `TestANodeDoesNotStartWithoutItsKey`.
