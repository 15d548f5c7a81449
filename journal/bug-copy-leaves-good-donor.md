# A copy leaves a working donor for good

A model found it, testing the network (`late-net`). The fix for [a copy that stayed with a retired donor](bug-copy-stays-with-retired-donor.md) caused it.

**How it showed.** A newcomer was copying 12 MB when the storage moved to another device. That one died, or had a far slower link. The newcomer had no copy after 140 s, though its first donor was still up and would have finished in 51.

**Cause.** A copy left a retired donor for any voter, whatever their speeds, and then asked only voters.

**Fix.** It remembers that donor and its pace, also if it was left for a silence. It asks it again once every voter has failed. A voter that sends at under half that pace for 10 s counts as failed.

**Cost.** The same runs now take 53 to 96 s. A copy that has gone back stays there, even if the voter returns, until that donor fails or there is a new voter. The donor is trusted for the rest of that one copy, as it was when the copy began. A restart forgets it.

**Tests.** `TestACopyGoesBackToARetiredDonorIfItsHeirIsDeadOrSlower` and `TestACopyGoesBackToARetiredDonorThatWasSilentForAMoment` fail without it.
