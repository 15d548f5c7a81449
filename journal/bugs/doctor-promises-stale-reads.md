# `doctor` said that stale reads work where they didn't

A model found it, testing the fixes to recovery (`late-rec`).

**How it showed.** With no majority, `doctor` said "stale reads and queued writes work" on a moved folder that refused them. It said the same on a device with no copy.

**Cause.** The sentence was a constant.

**Fix.** It asks what a stale read would. That costs nothing.

**Test.** `TestTheDoctorPromisesStaleReadsOnlyWhereTheyWork`, which fails without the fix. It covers the device with no copy.
