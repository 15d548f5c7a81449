# A former admin could take a member's host during its first copy

A model found this, in the part `fixes`, while testing other fixes.

**How it showed.** A member's own `--host` device was still copying during an outage. A removed admin recovered and added it as a host, with no consent, and the member's queued write was rejected there.

**Cause.** With no roster, `FollowAsHost` didn't ask whether the strand is a guest's.

**Fix.** It asks in both cases.

**Cost.** A host that was emptied, and has found a strand again but not copied it, no longer knows that it is a guest's. After a recovery its operator runs `join`.

**Test.** `TestAHostsAddressTakesNoMembersDeviceDuringItsFirstCopy`.
