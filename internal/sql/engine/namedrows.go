package engine

import (
	"bytes"
	"context"
	"encoding/binary"
	"sort"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

// A payment reads and overwrites two of the leader's own rows. With cold caches, those four statements took as long as
// the payment's own. This file does the same straight on the pages, in the plain cases, and leaves the others to SQL.
//
// It works only while SQLite has no transaction, so the file is current. An overwrite moves no byte but the value's, so
// SQLite's cached copy of the page stays a sound part of the tree. No member can read the value from it, or write to
// it, and the cache is emptied before the node's own SQL next runs: see [conn.readyFor].

// namedRoots are the root pages of a table of named rows, and of its index. They are 0 if SQL must be used.
type namedRoots struct {
	table       string
	rows, names uint32
}

// rootsOf returns zeros once SQLite has a transaction.
func (c *conn) rootsOf(table string) namedRoots {
	if !c.unbegun || c.dead {
		return namedRoots{}
	}
	for _, known := range c.named {
		if known.table == table {
			return known
		}
	}
	roots := namedRoots{table: table}
	_ = c.guard(context.Background(), func() error { // the caller's SQL then meets the same error
		found, err := c.query(`SELECT rootpage FROM main.sqlite_schema WHERE tbl_name = ? ORDER BY type DESC`, table)
		if len(found) == 2 && hasPlainFormat(&c.file.first) { // so no root ever moves
			roots.rows, roots.names = uint32(integer(found[0][0])), uint32(integer(found[1][0]))
		}
		return err
	})
	c.named = append(c.named, roots)
	return roots
}

// TryFloor implements [programs.System].
func (s system) TryFloor(table string, name, buffer []byte) (row programs.NamedRow, ok bool) {
	roots := s.c.rootsOf(table)
	if row.ID, ok = s.c.file.floorID(roots.names, name); !ok {
		return row, false
	}
	at, ok := s.c.file.findNamedRow(roots.rows, row.ID)
	if !ok {
		return row, false
	}
	buffer = append(buffer[:0], at.page[at.name:at.end]...)
	split := at.value - at.name
	row.Name, row.Value = buffer[:split:split], buffer[split:len(buffer):len(buffer)]
	return row, true
}

// TryOverwrite implements [programs.System].
func (s system) TryOverwrite(table string, id int64, value []byte) bool {
	c, f := s.c, s.c.file
	if c.readOnly || f.moved > 2*maxQuietPages { // a busy strand's cache is worth more than this would save
		return false
	}
	at, ok := f.findNamedRow(c.rootsOf(table).rows, id)
	if !ok || at.end-at.value != len(value) {
		return false
	}
	page := f.written[at.number-1]
	if page == nil {
		page = pages.New()
		*page = *at.page
		f.written[at.number-1] = page
	}
	copy(page[at.value:], value)
	c.outdated = true
	return true
}

// maxTreeDepth is SQLite's.
const maxTreeDepth = 20

// treePage is a page of a b-tree, other than the file's first.
type treePage struct{ *pages.Page }

// treePage returns none if it can't be read, or is of neither kind. It is valid until the next call.
func (f *file) treePage(number uint32, interior, leaf byte) (_ treePage, ok bool) {
	if number < 2 || number > f.count {
		return treePage{}, false
	}
	page := f.written[number-1]
	if page == nil {
		page = pages.Borrow(f.base, number-1)
	}
	if page == nil {
		if page = new(pages.Page); f.base.Read(number-1, page) != nil {
			return treePage{}, false
		}
	}
	return treePage{page}, page[0] == interior || page[0] == leaf
}

func (p treePage) isLeaf() bool { return p.Page[0] == leafIndex || p.Page[0] == leafTable }
func (p treePage) cells() int   { return int(binary.BigEndian.Uint16(p.Page[3:])) }

// cell returns where a cell starts, after its child's number if it has one.
func (p treePage) cell(i int) int {
	if p.isLeaf() {
		return int(binary.BigEndian.Uint16(p.Page[8+2*i:]))
	}
	return int(binary.BigEndian.Uint16(p.Page[12+2*i:])) + 4
}

// child returns the page to the left of a cell, or to the right of the last.
func (p treePage) child(i int) uint32 {
	if i == p.cells() {
		return binary.BigEndian.Uint32(p.Page[8:])
	}
	return binary.BigEndian.Uint32(p.Page[p.cell(i)-4:])
}

// floorID searches an index of one blob for the row id of the greatest that is not above name.
func (f *file) floorID(root uint32, name []byte) (id int64, found bool) {
	for number, depth := root, 0; depth < maxTreeDepth; depth++ {
		p, plain := f.treePage(number, interiorIndex, leafIndex)
		if !plain {
			break
		}
		above := sort.Search(p.cells(), func(i int) bool {
			key, rowID, ok := p.entry(i)
			plain = plain && ok
			if bytes.Compare(key, name) > 0 {
				return true
			}
			id, found = rowID, true // each that the search passes is greater than the last
			return false
		})
		if !plain || p.isLeaf() {
			return id, found && plain
		}
		number = p.child(above)
	}
	return 0, false
}

// entry reads a cell of such an index, if its blob is short.
func (p treePage) entry(i int) (key []byte, id int64, ok bool) {
	const header, one = 3, 9
	cell := p.Page[p.cell(i):]
	size, keyType, idType := int(cell[0]), int(cell[2]), cell[3]
	if size >= 0x80 || cell[1] != header || !isBlobType(keyType) || header+blobSize(keyType) > size {
		return nil, 0, false
	}
	key, number := cell[1+header:][:blobSize(keyType)], cell[1+header+blobSize(keyType):1+size]
	switch {
	case idType == one:
		id = 1
	case len(number) > 0 && number[0] >= 0x80:
		id = -1
	}
	for _, b := range number {
		id = id<<8 | int64(b)
	}
	return key, id, true
}

func isBlobType(serial int) bool { return serial >= 12 && serial%2 == 0 }
func blobSize(serial int) int    { return (serial - 12) / 2 }

// rowPlace is a row's page, and the offsets in it at which its two blobs start and end.
type rowPlace struct {
	number           uint32
	page             *pages.Page
	name, value, end int
}

// findNamedRow reports false if there is no such row, or it overflows its page.
func (f *file) findNamedRow(root uint32, id int64) (rowPlace, bool) {
	for number, depth := root, 0; depth < maxTreeDepth; depth++ {
		p, ok := f.treePage(number, interiorTable, leafTable)
		if !ok {
			break
		}
		i := sort.Search(p.cells(), func(i int) bool {
			rowID, _ := p.rowID(i)
			return rowID >= id
		})
		if !p.isLeaf() {
			number = p.child(i)
			continue
		}
		if i == p.cells() {
			break
		}
		rowID, record := p.rowID(i)
		size, _ := readVarint(p.Page[:], p.cell(i))
		nameType, next := readVarint(p.Page[:], record+2) // after the header's size, and the NULL that stands for the id
		valueType, name := readVarint(p.Page[:], next)
		at := rowPlace{number, p.Page, name, name + blobSize(nameType), record + size}
		return at, rowID == id && size <= maxTableLocal && isBlobType(nameType) && isBlobType(valueType) && at.value+blobSize(valueType) == at.end
	}
	return rowPlace{}, false
}

// rowID reads that of a table's cell, and returns where it ends.
func (p treePage) rowID(i int) (id int64, end int) {
	at := p.cell(i)
	if p.isLeaf() {
		_, at = readVarint(p.Page[:], at)
	}
	for last := at + 8; at < last; at++ {
		if id = id<<7 | int64(p.Page[at]&0x7f); p.Page[at] < 0x80 {
			return id, at + 1
		}
	}
	return id<<8 | int64(p.Page[at]), at + 1
}
