# A later member could read deleted rows

A model found it, testing the SQL engine and the rules of membership (`rules`).

**How it showed.** Of 1,500 deleted messages, 8 were whole in the copy of a member who joined afterwards.

**Cause.** `secure_delete` zeroes a row's present cell. When SQLite rebalances pages it leaves old copies in the gap between the pointers and the cells.

**Fix.** Each b-tree page has its gap and free blocks zeroed as it is written or imported. We first thought that the file couldn't tell such a page from an overflow page. It can: that starts with a page number, whose first byte is 0 in any strand.

The test then found whole words left in FTS5, as the keys by which its index finds its leaves. After each commit, a key that no longer starts its leaf's first word is replaced by that word.

A third place was the free list. SQLite doesn't journal a page that it takes from there, so a savepoint or statement that is undone frees it again with its rows in it. Such pages are zeroed at the commit.

**Cost.** A few hundred bytes are cleared for each page written. A commit that changes a large FTS5 segment reads its keys.

Pages that an earlier release wrote are cleared by [the scrub](../scrub.md).

**Test.** `TestRowsThatHaveMovedLeaveNoTrace`, `TestUndoneRowsLeaveNoTrace` and `TestADeletedWordIsNoKeyOfTheIndex`.
