# One start with another device's key costs an only voter its seat

A model found this, in the part `operator`, while testing other fixes. It is open.

**How it showed.** A used folder was started once with the wrong `device.key`, and ran as that device. With the true key back it gave `no_quorum`, and refused stale reads.

**Cause.** The seal covers the key, so each change of key counts as a copy of the folder. Only a missing key is refused.

**Towards a fix.** Refuse a key that is not the one that the folder's records name.

**Test.** `known-issues/operator/wrong-key-costs-seat.py`, which is expected to fail.
