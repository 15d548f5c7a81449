# A new copy was called restored

A model saw this once, in the part `devices`, and a Go test then showed it.

**How it showed.** A live query had shown a voter's answers while the first copy arrived. A stale read just afterwards said that the device's data "was restored or copied".

**Cause.** The refusal is right, since the copy may be older than those answers until it has reached a read index. But every unverified replica had the message of a restored one.

**Fix.** A replica that has been verified on no disk says only that it may be older than what was shown.

**Cost.** None.

**Test.** `TestACopyIsNotReadUntilItHasWhatALiveQueryShowed`.
