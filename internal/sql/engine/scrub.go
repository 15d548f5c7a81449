package engine

import (
	"context"
	"errors"
	"math"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

// Plain SQLite, and so the first two releases, leave bytes of deleted rows behind.
// A commit mends only what it writes. A scrub does the same for the whole database, in steps.

// Scrub says how far a scrub has got. The zero value is its start.
type Scrub struct {
	// Table is the root page of the virtual table's part that is next, which a rename doesn't change. Row is its next row id.
	Table, Row int64
	// Page is the next page, once the tables are done.
	Page int64
}

// scrubbed is the value of a field that is done.
const scrubbed = math.MaxInt64

// Done reports whether nothing is left.
func (s Scrub) Done() bool { return s.Table == scrubbed && s.Page == scrubbed }

// NewStrandsScrub returns what is left to do in a new strand. An import clears its pages, but leaves virtual tables as they are.
func NewStrandsScrub(s programs.System) (Scrub, error) {
	found, err := s.Query(nextTableToScrub, int64(0))
	if len(found) == 0 {
		return Scrub{Table: scrubbed, Page: scrubbed}, err
	}
	return Scrub{Page: scrubbed}, err
}

const (
	// One step takes so many rows of a virtual table's part, or so many pages.
	rowsPerScrub, pagesPerScrub = 1024, 256

	nextTableToScrub = `SELECT rootpage, name FROM main.sqlite_schema WHERE type = 'table' AND rootpage >= max(?, 1) AND substr(name, -5) IN ('_data', '_node')
		AND substr(name, 1, length(name) - 5) IN (SELECT name FROM main.sqlite_schema WHERE type = 'table' AND rootpage = 0) ORDER BY rootpage LIMIT 1`
)

var scrubbedPart = map[string]string{"fts5": leavesSuffix, "rtree": nodesSuffix, "rtree_i32": nodesSuffix, "geopoly": nodesSuffix}

// Scrub takes a scrub one step further. It passes over a table that is too broken to be read.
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
