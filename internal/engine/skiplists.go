package engine

import (
	"encoding/binary"
	"maps"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"
)

// A common word's rows fill several leaves, and FTS5 keeps a skip list of those leaves, which it calls a doclist index.
// Its secure-delete takes rows off a leaf but leaves the list as it was. A search that skips to a leaf with none of the word's
// rows reads on until it finds a row. Past the word's last, that is the next word's, and it counts as a match.
// So this file makes each list end at a leaf that still has a row.

// skipListBit marks the row id of a list's page. The pages that list leaves are numbered upwards from the leaf that has the word.
const skipListBit = 1 << 36

// noteDeletedDocument notes a deleted row that may be one of those that FTS5 keeps for each document.
func (c *conn) noteDeletedDocument(table string) {
	c.deletedDocument = c.deletedDocument || strings.HasSuffix(table, "_docsize") || strings.HasSuffix(table, "_content")
}

// settleDeletes follows each statement. FTS5 puts its deletes off until a savepoint, which may be the one that starts a later search.
func (c *conn) settleDeletes(p *prepared) error {
	if c.restoring {
		return nil
	}
	if unseen, err := c.mayDeleteUnseen(p); err != nil || !unseen && !c.deletedDocument {
		return err
	}
	// These leaves were written while the statement ran.
	c.trimmed = false
	err := c.eachSearchIndex(c.recentLeaves, c.trimSkipLists)
	if err == nil && c.trimmed {
		err = c.refuseSearchingTriggers(p)
	}
	if c.recentLeaves = nil; err == nil {
		err = c.exec("SAVEPOINT strand_deletes; RELEASE strand_deletes")
	}
	if err == nil {
		err = c.eachSearchIndex(c.recentLeaves, c.trimSkipLists)
	}
	c.deletedDocument, c.recentLeaves = false, nil
	return err
}

// mayDeleteUnseen reports whether a statement writes an FTS5 table that keeps no row for each document.
func (c *conn) mayDeleteUnseen(p *prepared) (bool, error) {
	if p.class != classChange {
		return false, nil
	}
	for _, name := range p.writes {
		t, err := c.describeTable(name)
		if err != nil || t.listsNoDocuments {
			return err == nil, err
		}
	}
	return false, nil
}

// describeSearchTable fills in what mayDeleteUnseen needs.
func (c *conn) describeSearchTable(t *table) error {
	module, err := c.moduleOf(t.name)
	if module != "fts5" {
		return err
	}
	found, err := c.query(`SELECT 1 FROM main.sqlite_schema WHERE lower(name) IN (?1 || '_docsize', ?1 || '_content')`, t.name)
	t.listsNoDocuments = len(found) == 0
	return err
}

// refuseSearchingTriggers is for a statement during which a skip list was wrong. No list can be trimmed while a statement runs.
func (c *conn) refuseSearchingTriggers(p *prepared) error {
	const address, plan = 0, 5
	if p.class != classChange {
		return nil
	}
	code, err := c.codeOf(p)
	inTrigger := false
	for i, op := range code {
		inTrigger = inTrigger || i > 0 && op[address] == int64(0) // their programs follow the statement's
		// FTS5's plan has these letters for MATCH, LIKE and GLOB.
		if inTrigger && op[opcode] == "VFilter" && strings.ContainsAny(text(op[plan]), "MLG") {
			return unsupported("a full-text search in the triggers of a statement that deletes so much from the index",
				"it could find wrong rows; delete and search in separate statements")
		}
	}
	return err
}

// trimSkipLists trims each list that may end at one of the leaves.
func (c *conn) trimSkipLists(index string, leaves map[int64]bool) error {
	var last int64
	for _, id := range slices.Sorted(maps.Keys(leaves)) {
		if _, lacks, err := c.leafLacksRows(index, id); err != nil {
			return err
		} else if !lacks {
			continue
		}
		segment := id >> segmentShift << segmentShift
		found, err := c.query("SELECT id, block FROM "+shadowTable(index, leavesSuffix)+" WHERE id >= ? AND id < ? ORDER BY id DESC LIMIT 1",
			segment|skipListBit, id|skipListBit)
		if err != nil {
			return err
		}
		if len(found) == 0 || found[0][0] == last {
			continue
		}
		last, _ = found[0][0].(int64)
		page, _ := found[0][1].([]byte)
		if err := c.trimSkipList(index, last, page); err != nil {
			return err
		}
	}
	return nil
}

// trimSkipList cuts a list's last page short. A page can't be empty, so if nothing is left the word does without its list.
func (c *conn) trimSkipList(index string, id int64, page []byte) error {
	segment := id >> segmentShift
	for _, entry := range slices.Backward(skipEntries(page)) {
		exists, lacks, err := c.leafLacksRows(index, segment<<segmentShift+entry.leaf)
		switch {
		case err != nil, !exists, !lacks && entry.end == len(page): // a merge that is under way may have taken the word
			return err
		case !lacks:
			c.trimmed = true
			return c.editShadow("UPDATE "+shadowTable(index, leavesSuffix)+" SET block = ? WHERE id = ?", page[:entry.end], id)
		}
	}
	// The lowest bit beside a leaf's key says that its last word has a list.
	keys := shadowTable(index, keysSuffix)
	before := c.db.TotalChanges()
	defer func() { c.trimmed = c.trimmed || c.db.TotalChanges() != before }()
	return c.editShadow("UPDATE "+keys+" SET pgno = pgno - 1 WHERE segid = ?1 AND pgno & 1 AND "+
		"pgno = (SELECT max(pgno) FROM "+keys+" WHERE segid = ?1 AND pgno >> 1 <= ?2)", segment, id&(1<<leafBits-1))
}

// leafLacksRows reports whether a leaf has no row before its first word. Its header starts with that row's offset.
func (c *conn) leafLacksRows(index string, id int64) (exists, lacks bool, err error) {
	found, err := c.query("SELECT substr(block, 1, 2) FROM "+shadowTable(index, leavesSuffix)+" WHERE id = ?", id)
	if len(found) == 0 {
		return false, false, err
	}
	offset, _ := found[0][0].([]byte)
	return true, len(offset) == 2 && binary.BigEndian.Uint16(offset) == 0, nil
}

// skipEntry is a leaf's number, and where its entry ends in the list's page.
type skipEntry struct {
	leaf int64
	end  int
}

// skipEntries reads a page: a byte of flags, the first leaf's number, and then for each leaf a row id, or a zero if it has none.
func skipEntries(page []byte) (entries []skipEntry) {
	const longestVarint = 9
	leaf, at := readVarint(page, 1)
	for ; at < len(page); leaf++ {
		start := at
		for at < len(page)-1 && at-start < longestVarint-1 && page[at] >= 0x80 {
			at++
		}
		if at++; page[start] != 0 || entries == nil {
			entries = append(entries, skipEntry{int64(leaf), at})
		}
	}
	return entries
}

func shadowTable(index, suffix string) string { return "main." + sqlite3.QuoteIdentifier(index+suffix) }

// editShadow changes a table behind a virtual one, which SQL may otherwise only read.
func (c *conn) editShadow(sql string, args ...any) error {
	return c.configured(map[sqlite3.DBConfig]bool{sqlite3.DBCONFIG_DEFENSIVE: false}, func() error { return c.exec(sql, args...) })
}
