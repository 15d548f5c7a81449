# Editing and then deleting a long document corrupted its FTS5 index

A model found it, testing the clients and connectors (`clients`).

**How it showed.** Searches for its frequent words failed as corrupt, or found whichever document took its row id. Every later export was refused as damaged.

**Cause.** The strand switches `secure-delete` on. SQLite 3.54 then looked for the flag of a delete in the first byte of a size that can have two. An edit left the old words beneath the new, and the delete uncovered them.

**Fix.** SQLite 3.55, which also mends [skip lists](search-finds-next-word.md) and [`tokendata`](tokendata-search-says-corrupt.md).
[The scrub](../scrub.md) rebuilds each old index of at most 16 MiB that has its own content, and merges the others in steps, after [dropping the words of documents that have gone](old-index-finds-deleted-document.md). An export whose index fails its check is rebuilt as it is read.

A new SQLite can make an index on an expression stale, so 18 expressions were compared between the two on 60,000 numbers. Two differed: `round` gives 0 for -0, which compares equal, and `strftime('%J')` differs in its last digit for up to 0.4% of them.

**Cost.** A larger index, or one with external content that is already damaged, needs its owner's `rebuild`. `log` now takes a base below 1, as SQLite does. The library brought newer `golang.org/x` modules.

**Test.** `TestALongDocumentThatWasEditedCanBeDeleted`, `TestAScrubDropsTheOldWordsOfEditedDocuments` and `TestAnOlderExportIsMendedAsItIsRestored`.

**Still open** for [a row id that was used again](old-index-finds-deleted-document.md).
