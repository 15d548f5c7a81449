# `PRAGMA optimize` made payments wait for a whole index build

A model found this, in the part `sql`.

**How it showed.** While an admin built an index, another member's app sent `PRAGMA optimize`. Payments then waited for as long as the build took. A `RENAME COLUMN` of another table, in the index's own transaction, did the same.

**Cause.** The draft of an index is dropped at any change of schema, since one may change rows unseen, and new statistics count as such a change. And no draft was begun for a program that altered any table.

**Fix.** A draft outlasts a commit that has only optimized. An `ALTER` rules one out only if it names an indexed table.

Keeping the draft whenever its table's definition and root are the same was dropped: a table that is dropped and made again can have both. So another member's real migration still ends a draft, but that takes the `schema` capability.

**Cost.** None.

**Test.** `TestABuildOutlastsAnothersOptimizeAndItsOwnChangeOfAnotherTable`.
