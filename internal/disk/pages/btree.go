package pages

import (
	"bytes"
	"encoding/binary"
)

// Most pages are nodes of SQLite's b-trees (https://www.sqlite.org/fileformat2.html#b_tree_pages). Such a page has a header,
// then a pointer to each of its cells in key order, and the cells wherever there was room. Where they lie means nothing,
// but took a third of a payment's delta to say. So the leader packs each node that it changes, and a delta need only list cells.

// The kinds of node. Any other page starts with "SQLite", with zeros, or with a page number, whose first byte is 0 within a strand's size.
const interiorIndex, interiorTable, leafIndex, leafTable = 2, 5, 10, 13

// Where a node's header has its fields. Only an interior node has a right child.
const (
	firstFreeAt, cellCountAt, cellsStartAt, fragmentsAt, rightChildAt = 1, 3, 5, 7, 8

	childBytes = 4
	// minCell is the least room that SQLite gives a cell.
	minCell = 4
)

// headerSize is 0 for a page that is no node.
func headerSize(kind byte) int {
	switch kind {
	case leafIndex, leafTable:
		return rightChildAt
	case interiorIndex, interiorTable:
		return rightChildAt + childBytes
	}
	return 0
}

func field(page *Page, at int) int { return int(binary.BigEndian.Uint16(page[at:])) }

func setField(page *Page, at, value int) { binary.BigEndian.PutUint16(page[at:], uint16(value)) }

// node reads a page as if it were packed: each cell ends where the one before it starts, and the first at the page's end.
type node struct {
	page          *Page
	header, count int
}

// nodeOf takes any other page for a node with no cells.
func nodeOf(page *Page) node {
	n := node{page, headerSize(page[0]), field(page, cellCountAt)}
	if n.header == 0 || n.header+2*n.count > Size {
		return node{page: page}
	}
	return n
}

// start is where cell i starts, and cell i+1 ends.
func (n node) start(i int) int {
	if i < 0 {
		return Size
	}
	return field(n.page, n.header+2*i)
}

// lanes is how many pointers fit in a word.
const lanes = 4

// starts returns those of as many cells, from cell i.
func (n node) starts(i int) uint64 { return binary.BigEndian.Uint64(n.page[n.header+2*i:]) }

// inEachLane is what adds a number to each of them, if all stay within the page.
func inEachLane(v int) uint64 { return uint64(v) * 0x0001_0001_0001_0001 }

// cells returns the bytes of the cells from i up to j, or nil if there are no such.
func (n node) cells(i, j int) []byte {
	if i < 0 || i >= j || j > n.count {
		return nil
	}
	from, to := n.start(j-1), n.start(i-1)
	if from >= to || to > Size {
		return nil
	}
	return n.page[from:to]
}

func (n node) cell(i int) []byte { return n.cells(i, i+1) }

// isPacked reports whether a [nodeWriter] would make this very page of its cells.
func (n node) isPacked() bool {
	if n.header == 0 || field(n.page, firstFreeAt) != 0 || n.page[fragmentsAt] != 0 {
		return false
	}
	top, pointersEnd := Size, n.header+2*n.count
	for at := n.header; at < pointersEnd; at += 2 {
		start := field(n.page, at)
		if start > top-minCell {
			return false
		}
		top = start
	}
	return top >= pointersEnd && top == field(n.page, cellsStartAt) && bytes.Equal(n.page[pointersEnd:top], zero[pointersEnd:top])
}

// nodeWriter makes a packed node. It writes every byte of its page.
type nodeWriter struct {
	node
	// top is where the last cell starts.
	top int
}

// writeNode starts a node of the same kind and right child as a header.
func writeNode(page *Page, header []byte) nodeWriter {
	size := headerSize(header[0])
	copy(page[:size], header)
	return nodeWriter{node{page, size, 0}, Size}
}

func (w *nodeWriter) hasRoom(cells, bytes int) bool { return w.header+2*(w.count+cells) <= w.top-bytes }

// add returns the room for a new cell, or nil if there is none.
func (w *nodeWriter) add(size int) []byte {
	if size < minCell || !w.hasRoom(1, size) {
		return nil
	}
	w.top -= size
	setField(w.page, w.header+2*w.count, w.top)
	w.count++
	return w.page[w.top:][:size]
}

// keep adds another node's cells from i up to j, and reports false if it can't.
func (w *nodeWriter) keep(from node, i, j int) bool {
	cells := from.cells(i, j)
	if cells == nil || !w.hasRoom(j-i, len(cells)) {
		return i == j
	}
	shift := w.top - from.start(i-1)
	w.top -= copy(w.page[w.top-len(cells):], cells)
	for ; i+lanes <= j; i, w.count = i+lanes, w.count+lanes {
		binary.BigEndian.PutUint64(w.page[w.header+2*w.count:], from.starts(i)+inEachLane(shift))
	}
	for ; i < j; i, w.count = i+1, w.count+1 {
		setField(w.page, w.header+2*w.count, from.start(i)+shift)
	}
	return true
}

func (w *nodeWriter) finish() {
	setField(w.page, firstFreeAt, 0)
	setField(w.page, cellCountAt, w.count)
	setField(w.page, cellsStartAt, w.top)
	w.page[fragmentsAt] = 0
	clear(w.page[w.header+2*w.count : w.top])
}

// Pack lays out the cells of each node in order, with no gaps. SQLite finds the same rows and free room in it as before,
// so it may go on with the copy in its cache. Nobody else may hold the pages yet.
// Changes that are too many to be spelled by their cells are left as they are.
func (c Changes) Pack() {
	if len(c.Pages) > maxNodes {
		return
	}
	loose := New()
	defer Recycle(loose)
	for _, page := range c.Pages {
		// The page has left the processor's cache, and comes back sooner in one sweep than cell by cell.
		*loose = *page
		if n := nodeOf(loose); n.header != 0 && !n.isPacked() && !n.packInto(page) {
			*page = *loose
		}
	}
}

// packInto reports false, and leaves the page for SQLite to judge, unless its cells and free room add up exactly.
func (n node) packInto(dst *Page) bool {
	w := writeNode(dst, n.page[:])
	kind, pointers := n.page[0], n.page[n.header:][:2*n.count]
	// Cells that already lie in order are copied together: these are the ones that have yet to be.
	var from, to int
	top, pointersEnd := Size, n.header+len(pointers)
	for at := 0; at+2 <= len(pointers); at += 2 {
		start := int(binary.BigEndian.Uint16(pointers[at:]))
		if start >= Size {
			return false
		}
		size := max(1+int(n.page[start]), minCell) // as for most cells
		if kind != leafIndex || size > 0x80 {
			size = cellSize(kind, n.page[start:])
		}
		if start+size != from {
			copy(dst[top:], n.page[from:to])
			to = start + size
		}
		from, top = start, top-size
		if to > Size || top < pointersEnd {
			return false
		}
		setField(dst, n.header+at, top)
	}
	copy(dst[top:], n.page[from:to])
	w.count, w.top = n.count, top
	w.finish()
	return w.top == field(n.page, cellsStartAt)+freeAmongCells(n.page)
}

func freeAmongCells(page *Page) int {
	free := int(page[fragmentsAt])
	// Free blocks are listed in order. Each starts with the next one's offset and its own size.
	for at, floor := field(page, firstFreeAt), 0; at > floor && at+4 <= Size; at, floor = field(page, at), at {
		free += field(page, at+2)
	}
	return free
}

// cellSize is the room that the cell at the start of b takes.
func cellSize(kind byte, b []byte) int {
	const (
		overflowBytes          = Size - childBytes
		minLocal               = (Size-12)*32/255 - 23
		maxInIndex, maxInTable = (Size-12)*64/255 - 23, Size - 35
	)
	at := headerSize(kind) - rightChildAt
	payload, at := sqliteVarint(b, at)
	maxLocal := uint64(maxInIndex)
	switch kind {
	case interiorTable:
		return at
	case leafTable:
		_, at = sqliteVarint(b, at)
		maxLocal = maxInTable
	}
	if payload <= maxLocal {
		return max(at+int(payload), minCell)
	}
	local := minLocal + (payload-minLocal)%overflowBytes
	if local > maxLocal {
		local = minLocal
	}
	return at + int(local) + childBytes
}

// sqliteVarint returns the number at an offset, and the offset after it.
func sqliteVarint(b []byte, at int) (v uint64, end int) {
	const longest = 9
	for end = at; end < len(b); end++ {
		if end-at == longest-1 {
			return v<<8 | uint64(b[end]), end + 1
		}
		if v = v<<7 | uint64(b[end]&0x7f); b[end] < 0x80 {
			break
		}
	}
	return v, end + 1
}
