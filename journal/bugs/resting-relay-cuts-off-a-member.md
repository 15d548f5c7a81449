# A relay that had come back went unused for minutes

A model found it, testing the promise that a member commits within a minute.

**How it showed.** A phone could use only one of its voter's two relays. After that one's outage, it was cut off for up to 12.5 minutes more. The manual called this a limit.

**Cause.** A device that has another relay lets a failed one rest for as long as it has been in trouble, so that traffic avoids one that flaps. It sent that relay nothing meanwhile, and so had no place there.

**Fix.** Storage visits a resting relay every 30 s or so, and keeps a place once it answers. A visit doesn't end the rest or lengthen it, so traffic that has a choice still stays away.

**Cost.** Four pings, and perhaps a TCP dial, twice a minute from each storage device to a listed relay that is dead.

**Test.** `TestAPhoneFindsItsVoterSoonAfterTheirOnlySharedRelayReturns`.
