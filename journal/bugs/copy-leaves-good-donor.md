# A copy leaves a working donor for good

A model found it, testing the network (`late-net`). The fix for [a copy that stayed with a retired donor](copy-stays-with-retired-donor.md) caused it.

**How it showed.** A newcomer was copying 12 MB when the storage moved to another device. That one died, or had a far slower link. The newcomer had no copy after 140 s, though its first donor was still up and would have finished in 51.

**Cause.** A copy left a retired donor for any voter, whatever their speeds, and then asked only voters.

**A second fix, which failed too.** The copy remembered that donor and its pace, and went back once every voter had failed or had sent at under half that pace for 10 s. Those runs then took 53 to 96 s. Another model showed that a 25 s outage of the copier itself then sent it back to a slow donor for good, and that among three slow voters it went back late or never. It also seemed to fetch from a donor that had been removed.

**Fix.** Both were undone, so no release has this fault. Each only moved the slow case, and the code without them at least finishes.

**Test.** None is left, since the mechanism is gone.
