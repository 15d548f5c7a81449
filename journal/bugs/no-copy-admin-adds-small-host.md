# An admin with no copy added a host that was too small

A model found this, in the part `ops`.

**How it showed.** The host was "Added", and never voted.

**Cause.** The size that the host was told was that of the local replica, which was 0.

**Fix.** A device with no copy asks a voter.

**Cost.** One more read for `hosts add` on such a device.

**Test.** `TestAnAdminWithNoCopyCannotAddAHostThatIsTooSmall`.
