# A former admin can take a member's host during its first copy

A model found this, in the part `fixes`, while testing other fixes. It is open.

**How it showed.** A member's own `--host` device was still copying during an outage. A removed admin recovered and added it as a host, with no consent, and the member's queued write was rejected there.

**Cause,** by reading. With no roster, `FollowAsHost` doesn't ask whether the strand is a guest's.

**Test.** `known-issues/fixes/copying-member-host-captured.py`, which is expected to fail.
