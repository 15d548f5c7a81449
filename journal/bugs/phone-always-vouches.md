# A phone that stored a strand always vouched for its disk

A model found this, as it checked the limits that the manual called permanent.

**How it showed.** `mobile.Open` always set `TrustDisk`. An emulator that was one of three voters, and went back to a snapshot, could vote with a laggard and lose a commit. No app could turn that off.

**Cause.** A phone keeps no note in memory between runs, so without trust each start needs a roll call. We had chosen to spare it that, since a real phone's backups copy files, which the seal notices.

**Fix.** `mobile.Config.TrustDisk`, which is off, as on every other system. This only takes one proof away: a phone now goes the way of a laptop that doesn't run Linux.

**Cost.** A phone that is one of three or four voters, and whose app restarts while another is away, waits for that one or for `vouch`. That includes an admin's phone that stands in beside two hosts. An only voter, one of two, and a phone with no storage wait for nobody new.

**Test.** `TestAStoringPhoneVouchesForItsDiskOnlyIfItsAppSaysSo`.
