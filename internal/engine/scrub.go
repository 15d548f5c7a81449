package engine

import (
	"context"
	"errors"
	"math"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/sqltext"
)

// Plain SQLite, and so the first two releases, leave bytes of deleted rows behind. Before 3.55 it also left the old words of a long
// document in an FTS5 index as it was edited, and deleting the document uncovered them. And some functions gave other results,
// which indexes still hold.
// A commit mends only what it writes. A scrub does the same for the whole database, in steps.

// Scrub says how far a scrub has got. The zero value is its start.
type Scrub struct {
	// Table is the root page of the virtual table's part that is next, which a rename doesn't change. Row is its next row id.
	Table, Row int64
	// Page is the next page, once the tables are done.
	Page int64
	// Unchecked is the root page of the next table whose indexes are to be checked, which comes before the rest.
	// Stale is that of the first whose indexes could not be rebuilt, or 0.
	Unchecked, Stale int64
}

// scrubbed is the value of a field that is done.
const scrubbed = math.MaxInt64

// Row has these values, last to first, while an FTS5 index is being renewed. A [wordCursor] is taken from the first.
const merging, searched, searching = -1, -2, -3

// SearchesWords reports whether the next step is one that reads a lot, and seldom writes.
func (s Scrub) SearchesWords() bool { return s.Row <= searching }

// Done reports whether nothing is left.
func (s Scrub) Done() bool { return !s.ChecksIndexes() && s.Table == scrubbed && s.Page == scrubbed }

// NewStrandsScrub returns what is left to do in a new strand. An import checks its indexes and clears its pages, but leaves virtual tables as they are.
func NewStrandsScrub(s System) (Scrub, error) {
	found, err := s.Query(nextTableToScrub, int64(0))
	if len(found) == 0 {
		return Scrub{Table: scrubbed, Page: scrubbed, Unchecked: scrubbed}, err
	}
	return Scrub{Page: scrubbed, Unchecked: scrubbed}, err
}

const (
	// One step takes so many rows of a virtual table's part, or so many pages.
	rowsPerScrub, pagesPerScrub = 1024, 256

	// A merge writes about so many leaves before it frees those that it has read.
	leavesPerMerge = 64

	// No larger FTS5 index is built again, since all writes wait for that.
	maxRenewedBytes = 16 << 20

	nextTableToScrub = `SELECT rootpage, name FROM main.sqlite_schema WHERE type = 'table' AND rootpage >= max(?, 1) AND substr(name, -5) IN ('_data', '_node')
		AND substr(name, 1, length(name) - 5) IN (SELECT name FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0) ORDER BY rootpage LIMIT 1`
)

var scrubbedPart = map[string]string{"fts5": leavesSuffix, "rtree": nodesSuffix, "rtree_i32": nodesSuffix, "geopoly": nodesSuffix}

// Scrub takes a scrub one step further, once [Writer.CheckIndexes] is done. It passes over a table that is too broken to be read.
func (w *Writer) Scrub(at Scrub) (next Scrub, _ error) {
	err := w.guarded(context.Background(), func(c *conn) (err error) {
		if at.Table == scrubbed {
			next, err = c.scrubPages(at)
		} else {
			next, err = c.scrubRows(at)
		}
		return err
	})
	if f, ok := errors.AsType[*failure.Error](err); ok && (f.SQLite != 0 || f.Code == failure.TooLarge) && !failure.IsShortage(err) && at.Table != scrubbed {
		if at.SearchesWords() { // the rest may yet work
			at.Row = searched
			return at, nil
		}
		return at.atTable(at.Table + 1), nil
	}
	return next, err
}

func (s Scrub) atTable(root int64) Scrub {
	s.Table, s.Row = root, 0
	return s
}

// scrubRows mends some R*Tree nodes, or notes some FTS5 leaves for the commit to mend.
func (c *conn) scrubRows(at Scrub) (Scrub, error) {
	found, err := c.query(nextTableToScrub, at.Table)
	if len(found) == 0 {
		return at.atTable(scrubbed), err
	}
	table := text(found[0][1])
	if root, _ := found[0][0].(int64); root != at.Table {
		return at.atTable(root), nil
	}
	next, end := at.atTable(at.Table+1), int64(math.MaxInt64)
	owner, part := table[:len(table)-len(leavesSuffix)], table[len(table)-len(leavesSuffix):]
	if module, err := c.moduleOf(owner); scrubbedPart[module] != part {
		return next, err
	}
	if part == leavesSuffix && at.Row <= 0 && at.Page != scrubbed {
		at.Row, err = c.renewIndex(owner, at.Row)
		return at, err
	}
	rows, err := c.query("SELECT rowid FROM "+shadowTable(table, "")+" WHERE rowid >= ? ORDER BY rowid LIMIT ?", at.Row, int64(rowsPerScrub))
	if err != nil {
		return at, err
	}
	if len(rows) == rowsPerScrub {
		end, _ = rows[len(rows)-1][0].(int64)
		next.Table, next.Row = at.Table, end
	}
	if part == nodesSuffix {
		c.rows.nodes = nil
		for _, row := range rows {
			id, _ := row[0].(int64)
			c.rows.nodes.add(table, id)
		}
		return next, c.clearNodes()
	}
	// A key may outlast its leaf.
	keyed, err := c.query("SELECT (segid << ?) + (pgno >> 1) AS id FROM "+shadowTable(owner, keysSuffix)+" WHERE id BETWEEN ? AND ?", int64(segmentShift), at.Row, end)
	for _, row := range append(rows, keyed...) {
		id, _ := row[0].(int64)
		c.noteLeaf(table, id)
	}
	return next, err
}

// renewIndex drops the old words of edited documents, and returns the next value of [Scrub.Row]. Only a small index with content
// of its own can be rebuilt unasked. Any other loses those that a delete has uncovered, and in a merge those that one would.
// That goes in steps, since merging all at once takes as much room again as the index.
func (c *conn) renewIndex(index string, row int64) (next int64, _ error) {
	switch {
	case row == merging:
		return c.mergeSome(index, leavesPerMerge)
	case row == searched:
		return c.mergeSome(index, -leavesPerMerge) // the sign has it take on all segments
	case row <= searching:
		cursor, err := c.dropStrayWords(index, searching-row)
		if cursor == 0 {
			return searched, err
		}
		return searching - cursor, err
	}
	found, err := c.query("SELECT (SELECT total(length(block)) FROM "+shadowTable(index, leavesSuffix)+") <= ? FROM "+shadowTable(index, "_config")+
		" WHERE k = 'secure-delete' AND v", int64(maxRenewedBytes))
	if len(found) == 0 {
		return 1, err
	}
	definition, err := c.definitionOf(index)
	if _, external := contentOption(definition); external || found[0][0] != int64(1) || err != nil {
		return searching, err
	}
	return 1, c.exec(searchCommand(index, "rebuild"))
}

func (c *conn) definitionOf(table string) (string, error) {
	found, err := c.query(`SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND name = ?`, table)
	if len(found) == 0 {
		return "", err
	}
	return text(found[0][0]), nil
}

// mergeSome returns merging if it found work, which FTS5 shows by changing more rows than the command's own.
func (c *conn) mergeSome(index string, leaves int64) (next int64, _ error) {
	before := c.db.TotalChanges()
	err := c.exec("INSERT INTO "+shadowTable(index, "")+"("+sqlite3.QuoteIdentifier(index)+", rank) VALUES('merge', ?)", leaves)
	if c.db.TotalChanges()-before > 1 {
		return merging, err
	}
	return 1, err
}

func searchCommand(index, command string) string {
	return "INSERT INTO " + shadowTable(index, "") + "(" + sqlite3.QuoteIdentifier(index) + ") VALUES('" + command + "')"
}

// contentOption returns the table that an FTS5 definition names for its content, which is empty if it has none at all.
// FTS5 takes any start of an option's name for the option.
func contentOption(definition string) (table string, given bool) {
	l := sqltext.Lexer{Text: definition}
	for t := l.Next(); t.Kind != sqltext.TokenEnd; t = l.Next() {
		if t.Kind == sqltext.TokenWord && strings.HasPrefix("content", t.Name()) && l.Accept("=") { //nolint:gocritic // the word is the prefix
			return l.Next().Name(), true
		}
	}
	return "", false
}

// scrubVirtualTables is for a restore, whose file may be from an earlier release.
func (c *conn) scrubVirtualTables() (err error) {
	for at := (Scrub{Page: scrubbed}); at.Table != scrubbed && err == nil; {
		at, err = c.scrubRows(at)
	}
	return err
}

// scrubPages writes some pages again, if that changes them.
func (c *conn) scrubPages(at Scrub) (Scrub, error) {
	f, free := c.file, map[uint32]bool{}
	from := uint32(min(at.Page, int64(f.count)))
	end := min(from+pagesPerScrub, f.count)
	if at.Page = int64(end); end == f.count {
		at.Page = scrubbed
	}
	err := f.eachFreePage(func(n uint32) {
		if from <= n && n < end {
			free[n] = true
		}
	})
	var page pages.Page
	for n := from; n < end && err == nil; n++ {
		_, err = f.ReadAt(page[:], int64(n)*pages.Size)
		clean := page
		if clearUnused(n, &clean); free[n] {
			clean = pages.Page{}
		}
		if err == nil && clean != page {
			_, err = f.WriteAt(clean[:], int64(n)*pages.Size)
		}
	}
	return at, err
}
