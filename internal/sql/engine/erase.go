package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/caps"
)

// Every later member is given all the pages, so nothing of a deleted row may stay in one. SQLite's secure_delete
// overwrites only the place where the row was last. This file overwrites the rest.

// clearUnused zeroes the parts of a b-tree page that hold no cell. SQLite leaves copies there of the cells that it moves.
//
// Any other page is left alone. It starts with zeros or with a page number, whose first byte is 0 within a strand's size.
func clearUnused(n uint32, page *pages.Page) {
	field := func(at int) int { return int(binary.BigEndian.Uint16(page[at:])) }
	header, size := 0, 8
	if n == 0 {
		header = fileHeader
	}
	switch page[header] {
	case interiorIndex, interiorTable:
		size = 12
	case leafIndex, leafTable:
	default:
		return
	}
	pointersEnd, cellsStart := header+size+2*field(header+3), field(header+5)
	if pointersEnd > cellsStart || cellsStart > pages.Size {
		return
	}
	clear(page[pointersEnd:cellsStart])
	// Free blocks lie among the cells, in order. Each starts with the next one's offset and its own size.
	for at, floor := field(header+1), cellsStart; at >= floor && at+4 <= pages.Size; at = field(at) {
		if floor = at + field(at+2); floor < at+4 || floor > pages.Size {
			return
		}
		clear(page[at+4 : floor])
	}
}

// clearFreePages zeroes the free pages that a transaction has written. SQLite doesn't journal a page that it takes from
// the free list, so undoing a statement or savepoint frees it again with its rows still in it.
func (c *conn) clearFreePages() error {
	f := c.file
	if len(f.written) == 0 {
		return nil
	}
	return f.eachFreePage(func(n uint32) {
		if f.written[n] != nil {
			f.written[n] = pages.Blank // SQLite zeroes its cached copy when it next takes the page
		}
	})
}

// eachFreePage visits the free pages, but for the trunks that list them.
func (f *file) eachFreePage(visit func(n uint32)) error {
	const maxLeaves = pages.Size/4 - 2
	var page pages.Page
	field := func(at uint32) uint32 { return binary.BigEndian.Uint32(page[at:]) }
	if _, err := f.ReadAt(page[:], 0); err != nil {
		return err
	}
	// SQLite counts pages from 1. A trunk holds the next one's number, a count, and that many numbers of free pages.
	for trunk, left := field(firstTrunk), f.count; trunk != 0 && left > 0; trunk, left = field(0), left-1 {
		if _, err := f.ReadAt(page[:], int64(trunk-1)*pages.Size); err != nil {
			return err
		}
		for i := range min(field(4), maxLeaves) {
			visit(field(8+4*i) - 1)
		}
	}
	return nil
}

// An R*Tree keeps each node in a blob of a fixed size, and leaves a deleted cell's bytes behind the last one in use.
const nodesSuffix = "_node"

// noteNode remembers a row that a statement writes, if it may be such a node. A dump or restore writes nodes by
// name, perhaps before the rest of their tree is there, and those stay as they are.
func (w *rowWatch) noteNode(table string, id int64) {
	if strings.HasSuffix(table, nodesSuffix) && caps.Fold(table) != w.table {
		w.nodes.add(table, id)
	}
}

// clearNodes zeroes the unused end of each R*Tree node that a statement has written.
func (c *conn) clearNodes() error {
	for _, table := range slices.Sorted(maps.Keys(c.rows.nodes)) {
		size, err := c.cellSize(strings.TrimSuffix(table, nodesSuffix))
		if err != nil {
			return err
		}
		if size == 0 {
			continue
		}
		for _, id := range slices.Sorted(maps.Keys(c.rows.nodes[table])) {
			if err := c.clearNode(table, id, size); err != nil {
				return err
			}
		}
	}
	return nil
}

// cellSize is 0 unless the table is an R*Tree. A cell is a row's id and its coordinates, without its auxiliary columns.
func (c *conn) cellSize(table string) (int, error) {
	if module, err := c.moduleOf(table); module == "geopoly" { // a tree of two dimensions
		return 8 + 4*4, nil
	} else if module != "rtree" && module != "rtree_i32" {
		return 0, err
	}
	tree, describingTree := c.describeTable(caps.Fold(table))
	rows, describingRows := c.describeTable(caps.Fold(table) + "_rowid")
	if err := errors.Join(describingTree, describingRows); err != nil || len(tree.columns) < 3 || len(rows.columns) < 2 {
		return 0, err
	}
	auxiliary := len(rows.columns) - 2
	return 8 + 4*(len(tree.columns)-1-auxiliary), nil
}

// clearNode writes through a blob handle, since SQL may not change the tables behind a virtual one.
func (c *conn) clearNode(table string, id int64, cellSize int) error {
	const nodeHeader = 4 // the tree's depth and the number of cells
	found, err := c.query("SELECT data FROM main."+sqlite3.QuoteIdentifier(table)+" WHERE nodeno = ?", id)
	if len(found) == 0 {
		return err
	}
	node, _ := found[0][0].([]byte)
	if len(node) < nodeHeader {
		return nil
	}
	used := min(nodeHeader+cellSize*int(binary.BigEndian.Uint16(node[2:])), len(node))
	unused := bytes.TrimRight(node[used:], "\x00")
	if len(unused) == 0 {
		return nil
	}
	c.trusted = true
	defer func() { c.trusted = false }()
	blob, err := c.db.OpenBlob("main", table, "data", id, true)
	if err != nil {
		return c.world.explain(err)
	}
	if _, err = blob.Seek(int64(used), io.SeekStart); err == nil {
		_, err = blob.Write(make([]byte, len(unused)))
	}
	return c.world.explain(errors.Join(err, blob.Close()))
}
