# An old FTS5 index went on finding a deleted document

A model found it, reviewing [the scrub](../scrub.md).

**How it showed.** The second release [edited and deleted long documents](edited-document-outlives-delete.md) in a table with external content, or none. After the upgrade, searches still matched five of seven of them.

**Cause.** Such an index can't be rebuilt unasked, and a merge keeps words that a delete has already uncovered.

**Fix.** Before the merge, the scrub reads the index's words in steps, and looks for row ids that have no row in the table of sizes. It inserts and deletes a document of those words, which covers them up.

The first attempt lost data. A contentless index may be given words twice under one row id, and deleting one lot removes the size. So nothing is dropped unless the index has as many sizes as it has had inserts less deletes.
A second model lost words all the same, by a `'delete'` of one column. So the sizes must also add up to the index's total of words. A step that finds strays reads them all for that.

**Cost.** Once, each batch waits about 0.1 s for a step, and longer at a very common word: 16 s in all for two indexes of 5 million words each. A join waits for 32 steps at most, so beside a larger index it may copy pages that are not yet cleared.

**Replaced** by [the quarantine](../quarantine.md), since it missed a row id that was used again. Nothing says which of that row id's words are the earlier document's, and a rebuild would change an index that covers only some of its external content, or holds other text than that.
Once merged, a contentless index of two documents of one length under one row id can hold the same entries whichever of them was deleted, so no fix is possible there.
An index with `columnsize = 0`, one whose counts disagree, one [in UTF-16](scrub-loops-in-utf16.md), and one restored from an older export are not searched.
