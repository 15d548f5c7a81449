# `recover` refused a good key on a copy that was older than it

A model found this, in the part `operator`.

**How it showed.** A member who had been off while the key was made got `forbidden`, though a host that had the key was running.

**Cause.** The key was checked against the device's own roster, before the survey.

**Fix.** For a key that it doesn't know, the device first copies the best replica of its history that is in reach. It still checks before any move to another history, so a wrong key moves nothing.

**Cost.** A wrong key is refused only after a survey. An admin who was appointed while asleep is still refused on that device.

**Test.** `TestAKeyRecoversOnADeviceWhoseCopyIsOlder`.
