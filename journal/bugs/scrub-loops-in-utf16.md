# The scrub could search an index of UTF-16 for ever

A model found it by reading, after [another fault in such strands](decimal-garbles-utf16-strand.md). No release had it.

**How it showed.** In a test, the search for [stray words](old-index-finds-deleted-document.md) came back to one Korean word at every step. A leader would have spent part of each batch on it.

**Cause.** Its cursor is the start of a word in UTF-8, which SQLite read in the strand's encoding.

**Fix.** Such a strand's indexes are merged but not searched. The search had the wrong bounds there, and binding text won't do, since a cursor can end inside a character.

**Cost.** An index of that kind may go on matching a deleted document until its owner rebuilds it.

**Test.** `TestAScrubOfAnIndexInUTF16Ends`.
