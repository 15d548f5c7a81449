# A removed admin captured a member's device that was also a host

Found by a model that reviewed the changes to recovery (`review-e`).

**How it showed.** A member's device ran with `--host`, and slept through an admin's removal. That admin recovered in an outage, removed the device, and ran `hosts add` with its address. The device left the true strand for good, and its queued payment was rejected.

**Cause.** `hosts add` counted as consent for any strand that the node held, though the argument for that assumes a host with no user and no writes.

**Fix.** It counts only for a guest, for a device that knows of its own removal, or for one with no roster and nothing to lose.

**Cost.** None.

**Test.** `TestAHostsAddressIsNoConsentForItsOwnMember`.
