package engine

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/caps"
)

// This file moves an index's pages from one database into an open transaction of another. Page numbers count from 1.
//
// It writes beneath SQLite, with the cache emptied, and only to pages that SQLite has itself written during the same
// statement. Whatever a rollback needs of those is in the journal already.

// looseTree is a b-tree's pages, the root first, before they have been given places.
type looseTree struct {
	pages []*pages.Page
	// pointers[i] is where the number of pages[i+1] goes, in an earlier page.
	pointers [][]byte
}

// liftTree copies an index, as the open transaction has it.
func (c *conn) liftTree(root uint32) (tree looseTree, _ error) {
	if err := c.db.CacheFlush(); err != nil {
		return tree, err
	}
	overflows := []bool{false}
	follow := func(pointer []byte, overflow bool) {
		tree.pointers, overflows = append(tree.pointers, pointer), append(overflows, overflow)
	}
	for i := 0; i < len(overflows); i++ { //nolint:intrange // the list grows
		number, page := root, pages.New()
		if i > 0 {
			number = binary.BigEndian.Uint32(tree.pointers[i-1])
		}
		if err := c.file.readPage(number, page); err != nil {
			return tree, err
		}
		tree.pages = append(tree.pages, page)
		switch {
		case i >= int(c.file.count), !overflows[i] && page[0] != interiorIndex && page[0] != leafIndex:
			return tree, errMalformedTree
		case !overflows[i]:
			walkPage(page, func(at int) { follow(page[at:], false) }, func(_, end, rest int) {
				if rest > 0 {
					follow(page[end:], true)
				}
			})
		case binary.BigEndian.Uint32(page[:]) != 0:
			follow(page[:], true)
		}
	}
	return tree, nil
}

func (f *file) readPage(number uint32, page *pages.Page) error {
	if number < 2 || number > f.count {
		return errMalformedTree
	}
	_, err := f.ReadAt(page[:], int64(number-1)*pages.Size)
	return err
}

// emptyCache has SQLite write what it has changed, and read every page but the first afresh.
func (c *conn) emptyCache() error { return errors.Join(c.db.CacheFlush(), c.db.ReleaseMemory()) }

// emptyLeaf returns the root of an empty b-tree of the same kind as another.
func emptyLeaf(like *pages.Page) *pages.Page {
	const leafFlag, contentStart = 8, 5
	page := &pages.Page{like[0] | leafFlag}
	binary.BigEndian.PutUint16(page[contentStart:], pages.Size)
	return page
}

// withoutRows runs fn, which must not write to a table, while that appears to be empty.
func (c *conn) withoutRows(table string, root uint32, fn func() error) error {
	f, page := c.file, new(pages.Page)
	if err := cmp.Or(c.emptyCache(), f.readPage(root, page)); err != nil {
		return err
	}
	written, mask := f.written[root-1], emptyLeaf(page)
	f.written[root-1] = mask
	failed := fn()
	if f.written[root-1] = written; written == nil {
		delete(f.written, root-1)
	}
	unflushed := c.emptyCache()
	rows, err := c.query("SELECT 1 FROM main." + sqlite3.QuoteIdentifier(table) + " NOT INDEXED LIMIT 1")
	if err = cmp.Or(unflushed, err); err != nil || (len(rows) == 0 && *page != *mask) {
		return c.abandon(err)
	}
	return failed
}

// abandon makes sure that the transaction never commits, and gives no verdict.
func (c *conn) abandon(cause error) error {
	c.ended = true
	c.file.err = cmp.Or(c.file.err, fmt.Errorf("graft an index: %w", asFault(cmp.Or(cause, errMalformedTree))))
	return c.file.err
}

// graft makes a tree the contents of an empty index.
func (c *conn) graft(tree looseTree, root uint32) error {
	c.grafted = true
	var numbers []uint32
	for len(numbers) < len(tree.pointers) {
		more, err := c.allocate(min(len(tree.pointers)-len(numbers), maxAllocation))
		if err != nil {
			return c.abandon(err)
		}
		numbers = append(numbers, more...)
	}
	if err := c.emptyCache(); err != nil {
		return c.abandon(err)
	}
	slices.Sort(numbers)
	for i, number := range slices.Insert(numbers, 0, root) {
		if i > 0 {
			binary.BigEndian.PutUint32(tree.pointers[i-1], number)
		}
		pages.Recycle(c.file.written[number-1])
		c.file.written[number-1] = tree.pages[i]
	}
	return nil
}

// showsLayout reports whether a statement may show root pages or the count of schema changes, which a graft leaves
// otherwise than an ordinary build.
func (p *prepared) showsLayout() bool {
	named := caps.Fold(p.sql) + " " + strings.Join(p.reads, " ") // through views too
	return strings.Contains(named, "pragma") || strings.Contains(named, "sqlite_")
}

// maxAllocation keeps allocate's value within the limit on any.
const maxAllocation = 2048

// allocate takes pages that are then neither free nor part of any tree. SQL can't ask for that, so it stores a value
// that overflows into so many, and cuts those off before it drops the table. None of this counts as a change of rows.
func (c *conn) allocate(count int) (numbers []uint32, _ error) {
	const table, inRoot = "strand_private_room", 1000
	if err := c.exec(fmt.Sprintf("CREATE TABLE main.%s AS SELECT zeroblob(%d) AS x", table, inRoot+count*(pages.Size-4))); err != nil {
		return nil, err
	}
	room, err := c.treeNamed(table)
	page := new(pages.Page)
	if err = cmp.Or(err, c.emptyCache(), c.file.readPage(room.root, page)); err != nil {
		return nil, err
	}
	c.file.written[room.root-1] = emptyLeaf(page)
	_, cells := contentsOf(page)
	for next := cells[0].overflow; next != 0 && len(numbers) <= count; next = binary.BigEndian.Uint32(page[:]) {
		if err := c.file.readPage(next, page); err != nil {
			return nil, err
		}
		numbers = append(numbers, next)
	}
	if len(numbers) != count {
		return nil, errMalformedTree
	}
	return numbers, c.exec("DROP TABLE main." + table)
}
