# A stolen voter called back the devices that keep no copy

Found by a model that reviewed the changes to recovery (`review-e`).

**How it showed.** As in [the same bug with a copy](stolen-voter-undoes-recovery.md): the phone went back to the thief, and sent its payments there.

**Cause.** An outline left out removed devices, so the phone could not tell that the dispute came from one. It also kept the old history's outline for up to ten minutes.

**Fix.** An outline lists admins' removed devices, and is renewed on a new history.

**Cost.** A slightly larger outline. One from a voter of an earlier release still lacks them.

**Test.** `TestAStolenVoterDoesNotCallBackADeviceWithNoCopy`.
