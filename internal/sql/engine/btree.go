package engine

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
)

// This file reads what SQL can't show of a b-tree. See "B-tree Pages" and "Record Format" in SQLite's file format.
// Page numbers count from 1, as SQLite's do.

// The first byte of a b-tree page gives its kind.
const interiorIndex, interiorTable, leafIndex, leafTable = 2, 5, 10, 13

// fileHeader is how many bytes come before that of the first page.
const fileHeader = 100

// maxTableLocal is the largest row that fits in a leaf.
const maxTableLocal = pages.Size - 35

var errMalformedTree = errors.New("a table is malformed")

// cell is the start of a record, and the page on which the rest of its bytes begin, or 0.
type cell struct {
	local    []byte
	overflow uint32
	rest     int
}

// contentsOf returns a b-tree page's children and records.
func contentsOf(page *pages.Page) (children []uint32, cells []cell) {
	walkPage(page, func(at int) { children = append(children, binary.BigEndian.Uint32(page[at:])) }, func(start, end, rest int) {
		c := cell{local: page[start:end], rest: rest}
		if rest > 0 {
			c.overflow = binary.BigEndian.Uint32(page[end:])
		}
		cells = append(cells, c)
	})
	return children, cells
}

// linksOf is contentsOf with only the records that overflow. Listing all those of a large tree would make gigabytes of garbage.
func linksOf(page *pages.Page) (children []uint32, cells []cell) {
	walkPage(page, func(at int) { children = append(children, word(page, at)) }, func(start, end, rest int) {
		if rest > 0 {
			cells = append(cells, cell{page[start:end], word(page, end), rest})
		}
	})
	return children, cells
}

// walkPage gives the offset of each child's number, and the bounds of each record. If it has more bytes, a page's number follows it.
func walkPage(page *pages.Page, child func(at int), record func(start, end, rest int)) {
	const minLocal = (pages.Size-12)*32/255 - 23
	short := func(at int) int { return int(binary.BigEndian.Uint16(page[at:])) }
	start := 0
	if page[0] == dbfile.Magic[0] {
		start = fileHeader
	}
	kind, header, maxLocal := page[start], start+8, (pages.Size-12)*64/255-23
	interior := kind == interiorIndex || kind == interiorTable
	if interior {
		child(header)
		header += 4
	} else if kind == leafTable {
		maxLocal = maxTableLocal
	}
	for i := range short(start + 3) {
		at := short(header + 2*i)
		if interior {
			child(at)
			at += 4
		}
		if kind == interiorTable {
			continue
		}
		size, at := readVarint(page[:], at) // no row comes near its limit of 256 MiB
		if kind == leafTable {              // the row id follows, in up to nine bytes
			for last := at + 8; at < last && page[at] >= 0x80; {
				at++
			}
			at++
		}
		if size <= maxLocal {
			record(at, at+size, 0)
			continue
		}
		local := minLocal + (size-minLocal)%(pages.Size-4)
		if local > maxLocal {
			local = minLocal
		}
		record(at, at+local, size-local)
	}
}

// shortestRecord returns the fewest fields that a record of a b-tree has, or else most.
func shortestRecord(src pages.Source, root uint32, most int) (int, error) {
	var page pages.Page
	for left, visited := []uint32{root}, uint32(0); len(left) > 0; visited++ {
		number := left[len(left)-1]
		if number < 2 || number > src.Count() || visited > src.Count() {
			return 0, errMalformedTree
		}
		if err := src.Read(number-1, &page); err != nil {
			return 0, err
		}
		children, cells := contentsOf(&page)
		left = append(left[:len(left)-1], children...)
		for _, c := range cells {
			fields, err := c.fields(src)
			if err != nil {
				return 0, err
			}
			most = min(most, fields)
		}
	}
	return most, nil
}

// fields counts the numbers in a record's header, but for the first, which is the header's size.
func (c cell) fields(src pages.Source) (n int, _ error) {
	size, start := readVarint(c.local, 0)
	header := slices.Clip(c.local)
	for next := c.overflow; len(header) < size; {
		var page pages.Page
		if next < 2 || next > src.Count() {
			return 0, errMalformedTree
		}
		if err := src.Read(next-1, &page); err != nil {
			return 0, err
		}
		header, next = append(header, page[4:]...), binary.BigEndian.Uint32(page[:])
	}
	for _, b := range header[start:max(start, size)] {
		if b < 0x80 {
			n++
		}
	}
	return n, nil
}
