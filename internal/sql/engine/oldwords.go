package engine

import (
	"bytes"
	"cmp"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/sql/caps"
)

// Before 3.55, with secure-delete on, editing a document left its old entry for a word beneath the new one, if the list of that
// word's places took 64 bytes or more. Deleting the document then uncovered the old entry, and searches found it.
// A merge drops the entries that are still covered. Those that were uncovered are only ever too many, so they can be counted.

const (
	sizesSuffix = "_docsize"
	// totalsID is that of the row beside the leaves which holds the number of documents, and then that of each column's words.
	totalsID = 1
	// A merge writes about so many leaves before it frees those that it has read.
	leavesPerMerge = 64
	// FTS5 gives a table this version when it first deletes an entry securely.
	versionAfterSecureDelete = 5
	// With detail = column, a word's list takes a byte for each column that has it.
	maxColumnsOfShortList = 32
)

func everyTable(string) bool { return true }

// suspectSearches lists those of some FTS5 tables that keep the places of words.
func suspectSearches(query queryFunc, among func(table string) bool) (list []suspect, _ error) {
	tables, err := query(`SELECT leaves.rootpage, t.sql, t.name FROM main.sqlite_schema t JOIN main.sqlite_schema leaves ON leaves.name = t.name || '` + leavesSuffix + `'
		WHERE t.type = 'table' AND t.rootpage = 0 AND leaves.type = 'table' AND leaves.rootpage > 0 ORDER BY 1`)
	for _, t := range tables {
		if module, _ := moduleIn(text(t[1])); module == "fts5" && !hasDetail(text(t[1]), "none") && among(caps.Fold(text(t[2]))) {
			list = append(list, suspect{root: integer(t[0]), kind: oldWords})
		}
	}
	return list, err
}

// hasDetail takes any start of a value for the value, as FTS5 does.
func hasDetail(definition, detail string) bool {
	value, _ := searchOption(definition, "detail")
	return value != "" && strings.HasPrefix(detail, value)
}

// searchSetting returns nil for one that was never set.
func (c *conn) searchSetting(index, name string) (any, error) {
	found, err := c.query("SELECT v FROM "+shadowTable(index, "_config")+" WHERE k = ?", name)
	if len(found) == 0 {
		return nil, err
	}
	return found[0][0], nil
}

// mergeOldWords takes a step of a merge of all segments, and reports whether there was one. All at once would take as much room again as the index.
func (c *conn) mergeOldWords(index string) (bool, error) {
	if secure, err := c.searchSetting(index, "secure-delete"); secure == nil {
		return false, err
	}
	before := c.db.TotalChanges()
	err := c.exec(rankedCommand(index, "merge"), int64(-leavesPerMerge))
	return c.db.TotalChanges()-before > 1, err // the command itself counts as one
}

// hasNoOldWords proves that an index has no uncovered entry, without writing to it.
func (c *conn) hasNoOldWords(index string) (bool, error) {
	if version, err := c.searchSetting(index, "version"); integer(version) != versionAfterSecureDelete {
		return err == nil, err
	}
	definition, err := c.definitionOf(index)
	if err != nil {
		return false, err
	}
	if sound, err := c.hasNoSpareWords(index, definition); sound || err != nil {
		return sound, err
	}
	if content, external := contentOption(definition); external && content == "" {
		return false, nil
	}
	err = c.exec(rankedCommand(index, "integrity-check"), int64(1))
	if isDataFault(err) {
		return false, nil
	}
	return err == nil, err
}

// checkOldWords proves that a merged index has no uncovered entry, or rebuilds it. Otherwise it returns the reason why it can't.
func (c *conn) checkOldWords(index string) (reason string, _ error) {
	if sound, err := c.hasNoOldWords(index); sound || err != nil {
		return "", err
	}
	definition, err := c.definitionOf(index)
	if err != nil {
		return "", err
	}
	content, external := contentOption(definition)
	if external && content == "" {
		return "it has no content to compare them with", nil
	}
	if external {
		return c.rebuildIfAlike(index)
	}
	return "", c.exec(searchCommand(index, "rebuild"))
}

// hasNoSpareWords reports whether an index has just as many entries as words were inserted and not deleted, or could never have had more.
func (c *conn) hasNoSpareWords(index, definition string) (sound bool, _ error) {
	if hasDetail(definition, "columns") {
		columns, err := columnsOf(c.query, index)
		return len(columns) <= maxColumnsOfShortList, err
	}
	if _, prefixes := searchOption(definition, "prefix"); prefixes { // whose entries FTS5 doesn't show
		return false, nil
	}
	totals, err := c.totalsOf(index)
	if err != nil {
		return false, err
	}
	var words int64
	for _, at := readVarint(totals, 0); at < len(totals); {
		var n int
		n, at = readVarint(totals, at)
		words += int64(n)
	}
	err = c.withWordsOf(index, func() error {
		entries, err := c.query(`SELECT sum(cnt) FROM temp.strand_words`)
		sound = err == nil && integer(entries[0][0]) == words
		return err
	})
	return sound, err
}

func (c *conn) totalsOf(index string) ([]byte, error) {
	found, err := c.query("SELECT block FROM "+shadowTable(index, leavesSuffix)+" WHERE id = ?", int64(totalsID))
	if len(found) == 0 {
		return nil, err
	}
	totals, _ := found[0][0].([]byte)
	return totals, nil
}

// withWordsOf lends fn the table temp.strand_words, which counts each word of an index.
func (c *conn) withWordsOf(index string, fn func() error) error {
	if err := c.exec("CREATE VIRTUAL TABLE temp.strand_words USING fts5vocab(main, " + sqlite3.QuoteIdentifier(index) + ", row)"); err != nil {
		return err
	}
	return cmp.Or(fn(), c.exec(`DROP TABLE temp.strand_words`))
}

// rebuildIfAlike keeps a rebuild from external content only if that has merely dropped entries that no document accounts for.
// An application may index just some of its rows, or other text than theirs.
func (c *conn) rebuildIfAlike(index string) (reason string, _ error) {
	before, err := c.totalsOf(index)
	if err != nil {
		return "", err
	}
	err = c.withWordsOf(index, func() error {
		// FTS5 writes out what it holds in memory at a savepoint.
		err := c.exec(`SAVEPOINT strand_rebuild; CREATE TABLE temp.strand_before(term PRIMARY KEY, doc, cnt) WITHOUT ROWID;
			INSERT INTO temp.strand_before SELECT * FROM temp.strand_words;` + searchCommand(index, "rebuild") + `; SAVEPOINT strand_flush`)
		var gained [][]any
		var after []byte
		if err == nil {
			gained, err = c.query(`SELECT 1 FROM temp.strand_words w LEFT JOIN temp.strand_before b USING (term)
				WHERE b.doc IS NULL OR b.doc < w.doc OR b.cnt < w.cnt LIMIT 1`)
		}
		if err == nil {
			after, err = c.totalsOf(index)
		}
		if err == nil && len(gained) == 0 && bytes.Equal(before, after) {
			return c.exec(`DROP TABLE temp.strand_before; RELEASE strand_rebuild`)
		}
		reason, c.undid = "it differs from its content in more than those", true
		return cmp.Or(c.exec(`ROLLBACK TO strand_rebuild; RELEASE strand_rebuild`), err)
	})
	return reason, err
}
