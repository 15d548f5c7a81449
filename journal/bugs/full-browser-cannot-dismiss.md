# A browser that was over its quota could not dismiss a write

A model found this, as a browser test failed. No release had it.

**Cause.** A dismissal had begun to [store a trace](dismissed-write-lost-unreported.md). Over its quota a browser can only delete, and dismissing is how it makes room.

**Fix.** A dismissal that is refused for room is made again without the trace, which stays in memory.

**Cost.** If that worker ends, and a recovery then loses the commit, the write is not listed again. No more is possible where nothing can be stored, short of refusing the one call that frees room.

**Test.** "a record that could not be replaced for want of room stops no read and no dismissal", in web/test/offline.test.ts.
