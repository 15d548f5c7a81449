# One start with another device's key costs an only voter its seat

A model found this, in the part `operator`, while testing other fixes.

**How it showed.** A used folder was started once with the wrong `device.key`, and ran as that device. With the true key back it gave `no_quorum`, and refused stale reads.

**Cause.** The seal covers the key, so each change of key counts as a copy of the folder. Only a missing key is refused.

**Fix.** A folder that holds a strand names its device in `device.id`, and doesn't open with another's key. That is checked before anything is written.
It is a file, and not a record, so that an operator can delete it if it was itself written under a wrong key. A folder that has held no strand still takes any key.

**Cost.** One more small file. A folder of an earlier release is protected from its first start under this one.

**Test.** `TestAnotherDevicesKeyCostsAnOnlyVoterNothing`.
