package engine

import (
	"encoding/binary"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

// idsInChangedLeaves returns the row ids of those of a table's leaves that only one of two states has. Each row that was
// inserted is among them. One that was overwritten need not be, since only its overflow pages may differ.
func idsInChangedLeaves(before, after pages.Source, root uint32) (ids []programs.RowRange, _ error) {
	var other pages.Page
	kept := map[uint32]bool{}
	note := func(number uint32, leaf *pages.Page) error {
		if cells := int(binary.BigEndian.Uint16(leaf[3:])); cells > 0 && !kept[number] {
			ids = append(ids, programs.RowRange{Low: rowIDIn(leaf, 0), High: rowIDIn(leaf, cells-1)})
		}
		return nil
	}
	err := eachLeaf(before, root, nil, func(number uint32, leaf *pages.Page) error {
		if number <= after.Count() {
			if err := after.Read(number-1, &other); err != nil {
				return err
			}
			kept[number] = other == *leaf
		}
		return note(number, leaf)
	})
	if err == nil {
		err = eachLeaf(after, root, kept, note)
	}
	return ids, err
}

// eachLeaf visits the leaves of a table that has row ids, but for some.
func eachLeaf(src pages.Source, root uint32, skipped map[uint32]bool, visit func(number uint32, leaf *pages.Page) error) (err error) {
	var page pages.Page
	for left, visited := []uint32{root}, uint32(0); len(left) > 0 && err == nil; visited++ {
		number := left[len(left)-1]
		if left = left[:len(left)-1]; skipped[number] {
			continue
		} else if number < 2 || number > src.Count() || visited > src.Count() {
			return errMalformedTree
		}
		switch err = src.Read(number-1, &page); {
		case err != nil:
		case page[0] == leafTable:
			err = visit(number, &page)
		case page[0] == interiorTable:
			children, _ := contentsOf(&page)
			left = append(left, children...)
		default:
			err = errMalformedTree
		}
	}
	return err
}

func rowIDIn(leaf *pages.Page, cell int) (id int64) {
	_, at := readVarint(leaf[:], int(binary.BigEndian.Uint16(leaf[8+2*cell:]))) // the size of its record
	for _, b := range leaf[at:min(at+8, pages.Size)] {
		if id = id<<7 | int64(b&0x7f); b < 0x80 {
			return id
		}
	}
	return id<<8 | int64(leaf[at+8])
}
