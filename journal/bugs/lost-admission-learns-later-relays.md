# A device whose admission a recovery lost could learn later relays' passes

A model found this, from reading.

**How it showed.** Such a device is no member, and can't be removed. Yet the voters filed their relays under a discovery key and invitations that its copy held.

**Cause.** Only a removal made a new key.

**Fix.** A recovery makes one too, and invitations from before it name no relays.

Cost: as [after a removal](removed-device-gets-the-new-pass.md): a member that slept through the recovery reaches a voter at the relay where it found the record.

**Test.** `TestADeviceWhoseAdmissionARecoveryLostLearnsNoLaterRelay`.
