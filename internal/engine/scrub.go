package engine

import (
	"context"
	"errors"
	"math"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/caps"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/pages"
)

// Plain SQLite, and so the first two releases, leave bytes of deleted rows behind. Before 3.55 it also left the old words of a long
// document in an FTS5 index as it was edited, and deleting the document uncovered them. And some functions gave other results,
// which indexes still hold.
// A commit mends only what it writes. A scrub does the same for the whole database, in steps.

// Scrub says how far a scrub has got. The zero value is its start.
type Scrub struct {
	// Table is the root page of the index or virtual table's part that is next, which a rename doesn't change. Row is its next row id.
	Table, Row int64
	// Page is the next page, once the tables are done.
	Page int64
}

// scrubbed is the value of a field that is done.
const scrubbed = math.MaxInt64

// Done reports whether nothing is left.
func (s Scrub) Done() bool { return s.Table == scrubbed && s.Page == scrubbed }

// NewStrandsScrub returns what is left to do in a new strand. An import clears its pages, but leaves virtual tables as they are.
func NewStrandsScrub(s System) (Scrub, error) {
	found, err := s.Query(nextTableToScrub, int64(0))
	if len(found) == 0 {
		return Scrub{Table: scrubbed, Page: scrubbed}, err
	}
	return Scrub{Page: scrubbed}, err
}

const (
	// One step takes so many rows of a virtual table's part, or so many pages.
	rowsPerScrub, pagesPerScrub = 1024, 256

	// No larger index is built again, since all writes wait for that.
	maxRenewedBytes, maxRenewedRows = 16 << 20, 1 << 20

	// The third column is the table of an index that may be stale. A table WITHOUT ROWID is its own index.
	nextTableToScrub = `WITH changed AS (SELECT name FROM main.sqlite_schema WHERE regexpi('decimal_(add|sub|mul|cmp)|collate\W+decimal', sql) OR instr(sql, '%J'))
		SELECT rootpage, name, NULL FROM main.sqlite_schema WHERE type = 'table' AND rootpage >= max(?1, 1) AND substr(name, -5) IN ('_data', '_node')
			AND substr(name, 1, length(name) - 5) IN (SELECT name FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0)
		UNION ALL SELECT rootpage, name, tbl_name FROM main.sqlite_schema WHERE rootpage >= max(?1, 1) AND (name IN changed OR tbl_name IN changed)
			AND (type = 'index' OR sql LIKE '%without%rowid%') ORDER BY rootpage LIMIT 1`
)

var scrubbedPart = map[string]string{"fts5": leavesSuffix, "rtree": nodesSuffix, "rtree_i32": nodesSuffix, "geopoly": nodesSuffix}

// Scrub takes a scrub one step further. It passes over a table that is too broken to be read, and an index that can't be built again.
func (w *Writer) Scrub(at Scrub) (next Scrub, _ error) {
	err := w.System(func(System) error {
		return w.conn.guard(context.Background(), func() (err error) {
			if at.Table == scrubbed {
				next, err = w.conn.scrubPages(at)
			} else {
				next, err = w.conn.scrubRows(at)
			}
			return err
		})
	})
	if f, ok := errors.AsType[*failure.Error](err); ok && (f.SQLite != 0 || f.Code == failure.TooLarge) && !IsShortage(err) && at.Table != scrubbed {
		return Scrub{Table: at.Table + 1, Page: at.Page}, nil
	}
	return next, err
}

// scrubRows mends an index or some R*Tree nodes, or notes some FTS5 leaves for the commit to mend.
func (c *conn) scrubRows(at Scrub) (Scrub, error) {
	found, err := c.query(nextTableToScrub, at.Table)
	if len(found) == 0 {
		return Scrub{Table: scrubbed, Page: at.Page}, err
	}
	table := text(found[0][1])
	if root, _ := found[0][0].(int64); root != at.Table {
		return Scrub{Table: root, Page: at.Page}, nil
	}
	next, end := Scrub{Table: at.Table + 1, Page: at.Page}, int64(math.MaxInt64)
	if indexed, isIndex := found[0][2].(string); isIndex {
		if at.Page != scrubbed { // an import or a restore has built it with today's functions
			err = c.reindex(table, indexed)
		}
		return next, err
	}
	owner, part := table[:len(table)-len(leavesSuffix)], table[len(table)-len(leavesSuffix):]
	if module, err := c.moduleOf(owner); scrubbedPart[module] != part {
		return next, err
	}
	if part == leavesSuffix && at.Row == 0 && at.Page != scrubbed {
		at.Row++
		return at, c.renewIndex(owner)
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

// reindex builds an ordinary index again, unless it is too large.
func (c *conn) reindex(index, table string) error {
	more, err := c.query("SELECT 1 FROM main."+sqlite3.QuoteIdentifier(table)+" LIMIT 1 OFFSET ?", int64(maxRenewedRows))
	if err != nil || len(more) > 0 {
		return err
	}
	c.file.maxWritten, c.written = maxRenewedBytes/pages.Size, addName(c.written, caps.Fold(table))
	return c.exec("REINDEX main." + sqlite3.QuoteIdentifier(index))
}

// renewIndex drops the old words of edited documents, unless that would hold the strand up for long. Only an index with
// content of its own can be rebuilt unasked. In any other, a merge at least drops those that a delete would uncover.
func (c *conn) renewIndex(index string) error {
	found, err := c.query("SELECT 1 FROM "+shadowTable(index, "_config")+" WHERE k = 'secure-delete' AND v AND "+
		"(SELECT total(length(block)) FROM "+shadowTable(index, leavesSuffix)+") <= ?", int64(maxRenewedBytes))
	if len(found) == 0 {
		return err
	}
	definition, err := c.query(`SELECT sql FROM main.sqlite_schema WHERE type = 'table' AND name = ?`, index)
	if len(definition) == 0 {
		return err
	}
	if _, external := contentOption(text(definition[0][0])); external {
		return c.exec(searchCommand(index, "optimize"))
	}
	return c.exec(searchCommand(index, "rebuild"))
}

func searchCommand(index, command string) string {
	return "INSERT INTO " + shadowTable(index, "") + "(" + sqlite3.QuoteIdentifier(index) + ") VALUES('" + command + "')"
}

// contentOption returns the table that an FTS5 definition names for its content, which is empty if it has none at all.
// FTS5 takes any start of an option's name for the option.
func contentOption(definition string) (table string, given bool) {
	l := lexer{text: definition}
	for t := l.next(); t.kind != tokenEnd; t = l.next() {
		if t.kind == tokenWord && strings.HasPrefix("content", t.name()) && l.accept("=") { //nolint:gocritic // the word is the prefix
			return l.next().name(), true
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
