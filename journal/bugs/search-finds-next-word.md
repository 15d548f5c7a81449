# After a delete, a search found rows that lacked its word

A model found it, reviewing the clearing of deleted rows (`review-d`). It was comparing seeded random FTS5 tables with a model, to see whether the renewed leaf keys broke any search. They didn't: the last release gave the same wrong rows.

**How it showed.** Of 16,000 notes, half said `paid` and half `pending`. After the last 2,000 paid ones were deleted, `MATCH 'paid rent'` also gave 16 notes that said `pending rent`. `integrity_check` said ok. Phrases and trigram searches did the same.

**Cause.** The fault is SQLite's, but the strand switches `secure-delete` on unasked. That takes rows off a leaf, and leaves the word's doclist index, a skip list of its leaves, as it was.
`fts5SegIterGotoPage` skips to a listed leaf, finds no row there, and reads on until it finds one. Past the word's last leaf, that row is the next word's.

**Fix.** When a leaf is written with no row at its start, the list that may end there is cut back to its last leaf that has one. If that would empty the list's page, the word's key is marked as having no list.
This runs at the commit, and after each statement that deletes a document, which is flushed for the purpose. Otherwise the next statement's own savepoint would flush it, and a `DELETE … WHERE … MATCH` could take the wrong rows.

Other options: without `secure-delete`, deleted words reach later members. Hiding every list from FTS5 would have mended old tables too, but `secure-delete` finds its rows through those lists, so each delete would read all the rows of each of its words.

**Cost.** One more read for each leaf written, and a flush after each statement that deletes or updates a document. Neither was measured. A word that loses its list is read in full until its segment is merged.

That fix had gaps, and [SQLite 3.55 has replaced it](search-after-delete-takes-wrong-rows.md).

**Test.** `TestASearchFindsNoRowOfTheNextWord` and `TestSkipListsSurviveAnyDeletes`.
