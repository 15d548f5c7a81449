# Moving a relay under its name cut running phones off for a minute

A model found this, in testing [the fix that has storage follow a name sooner](name-move-splits.md), which made it commoner.

**How it showed.** The name was pointed at a copy while the old relay ran. Some 16 s later, every running phone without a direct path lost its majority for 65 s.

**Cause.** The voters left the old IP address without a goodbye. That relay went on forwarding to them for a minute, and so never said that they were absent, which is a phone's cue to look the name up.

**Fix.** A device says goodbye at the address that a name has left, and pings the new one at once. Payments then paused for 2 s.

**Cost.** If one relay is at both addresses, the device is absent there until that ping arrives. If the goodbye is lost, the old wait remains. A phone that has just looked the name up waits up to 20 s to do so again.

**Test.** `TestADeviceTakesLeaveOfTheAddressThatANameHasLeft`.
