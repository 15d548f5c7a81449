# A write after a failing script committed twice under an older leader

A model found it by reading, and the released programs then showed it.

**How it showed.** A keyed request held a script that failed, and then a write. Its device was upgraded before the leader, and repeated it. The write committed again.

The guess had been that the script's own start would. It can't: the repeat meets the first attempt's row, and is `invalid`.

**Cause.** An older leader goes by a write's number alone. The second release ran a failed script step by step, and this one doesn't, so the later writes had lower numbers. One of those could be free, having been a read's.

**Fix.** The statement that failed takes a number, as it did. Once a number has turned out to be another transaction's, the rest of the request keeps to it, so an older leader refuses them all. This release's leaders go by places, and are not affected.

**Cost.** None.

**Tests.** `TestAWriteAfterAFailedScriptHasTheSecondReleasesNumber` and `TestARepeatThatHasMetAnothersNumberTriesNoFreeOne`.
