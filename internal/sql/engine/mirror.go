package engine

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"os"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/sql/programs"
)

// A restore compares its file with a copy of the strand, which takes time by the strand's size. If anything commits
// meanwhile, other writes are kept out while it compares again. So that second look must cost only what has changed.
//
// A row that was inserted, changed or deleted is in the old or the new version of a leaf that has changed, or has an
// overflow page that has. The mirror notes which rows each page held when it was copied, and looks up the rest.

// Mirror is a file of the strand's pages, which can follow the strand. Page numbers count from 1.
type Mirror struct {
	path    string
	cookie  uint32
	digests []pages.Digest
	// roots are those of the tables that have row ids.
	roots map[string]uint32
	// holders has, for each page that is still as it was copied, 1 more than its place in held, or 0 if it has no rows.
	holders []uint32
	held    []heldRows
	// Suspects has the rows that may differ from the restore's file. A table that it lacks may differ anywhere.
	Suspects map[string][]programs.RowRange
}

// heldRows is a leaf's, or all those of a table without row ids.
type heldRows struct {
	table string
	leaf  uint32
	ids   programs.RowRange
}

// digester is a source that knows its pages' digests without reading them.
type digester interface {
	Digest(n uint32) (pages.Digest, error)
}

func digestOf(src pages.Source, n uint32) (pages.Digest, error) {
	if d, ok := src.(digester); ok {
		return d.Digest(n)
	}
	var page pages.Page
	err := src.Read(n, &page)
	return pages.DigestOf(page[:]), err
}

func cookieOf(src pages.Source) (uint32, error) {
	var first pages.Page
	err := src.Read(0, &first)
	return binary.BigEndian.Uint32(first[40:]), err
}

// NewMirror surveys src, of which path has a copy. Only its suspects are known to differ from the restore's file.
func NewMirror(ctx context.Context, src pages.Source, path string, suspects map[string][]programs.RowRange) (m *Mirror, err error) {
	m = &Mirror{path: path, roots: map[string]uint32{}, Suspects: suspects, digests: make([]pages.Digest, src.Count()), holders: make([]uint32, src.Count()+1)}
	m.cookie, err = cookieOf(src)
	for n := uint32(0); n < src.Count() && err == nil; n++ {
		m.digests[n], err = digestOf(src, n)
	}
	var tables [][]any
	err = cmp.Or(err, WithFile(ctx, path, "ro", func(f *PlainFile) (err error) {
		tables, err = f.Query(`SELECT name, rootpage FROM sqlite_schema WHERE type = 'table' AND rootpage > 0`)
		return err
	}))
	if err != nil {
		return nil, err
	}
	file, err := openPageFile(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	for _, t := range tables {
		if _, compared := suspects[text(t[0])]; compared && err == nil {
			err = m.survey(ctx, file, text(t[0]), uint32(integer(t[1])))
		}
	}
	return m, err
}

// survey notes the rows that each of a table's pages holds.
func (m *Mirror) survey(ctx context.Context, src pages.Source, table string, root uint32) error {
	var overflow pages.Page
	return eachNode(ctx, src, root, func(uint32) bool { return true }, func(number uint32, page *pages.Page, cells []cell) error {
		hasIDs := page[0] == leafTable || page[0] == interiorTable
		switch {
		case hasIDs && number == root:
			m.roots[table] = root
		case number == root:
			m.held = append(m.held, heldRows{table: table})
		}
		if hasIDs && len(cells) == 0 {
			return nil
		} else if hasIDs {
			m.held = append(m.held, heldRows{table, number, idsIn(page, cells)})
		}
		m.holders[number] = uint32(len(m.held))
		for _, c := range cells {
			for next := c.overflow; next != 0; next = binary.BigEndian.Uint32(overflow[:]) {
				if next > src.Count() || m.holders[next] != 0 {
					return errMalformedTree
				} else if err := src.Read(next-1, &overflow); err != nil {
					return err
				}
				m.holders[next] = uint32(len(m.held))
			}
		}
		return nil
	})
}

func idsIn(leaf *pages.Page, cells []cell) programs.RowRange {
	return programs.RowRange{Low: rowIDIn(leaf, 0), High: rowIDIn(leaf, len(cells)-1)}
}

// eachNode visits the pages of a b-tree that are wanted, and have no ancestor that isn't. The root comes first.
func eachNode(ctx context.Context, src pages.Source, root uint32, wanted func(uint32) bool, visit func(uint32, *pages.Page, []cell) error) error {
	var page pages.Page
	for left, visited := []uint32{root}, uint32(0); len(left) > 0; visited++ {
		number := left[len(left)-1]
		if left = left[:len(left)-1]; number < 2 || number > src.Count() || visited > src.Count() {
			return errMalformedTree
		} else if !wanted(number) {
			continue
		}
		if err := cmp.Or(ctx.Err(), src.Read(number-1, &page)); err != nil {
			return err
		}
		children, cells := contentsOf(&page)
		if err := visit(number, &page, cells); err != nil {
			return err
		}
		left = append(left, children...)
	}
	return nil
}

var errRedefined = errors.New("the strand's schema has changed")

// Follow brings the file and the suspects up to a later state. After an error the mirror is of no use.
func (m *Mirror) Follow(ctx context.Context, src pages.Source) error {
	if cookie, err := cookieOf(src); err != nil || cookie != m.cookie || int(src.Count()) < len(m.digests) {
		return cmp.Or(err, errRedefined)
	}
	file, err := os.OpenFile(m.path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	if err := errors.Join(m.copyChanges(src, file), file.Close()); err != nil {
		return err
	}
	return m.suspectLeaves(ctx, src)
}

// suspectLeaves suspects the rows of each leaf that a table has gained or lost. One can pass to another table unchanged.
func (m *Mirror) suspectLeaves(ctx context.Context, src pages.Source) (err error) {
	stays := make([]bool, len(m.held))
	for table, root := range m.roots {
		isNoOldLeaf := func(number uint32) bool {
			i := int(m.holders[number]) - 1
			if i < 0 || m.held[i].leaf != number || m.held[i].table != table {
				return true
			}
			stays[i] = true
			return false
		}
		err = cmp.Or(err, eachNode(ctx, src, root, isNoOldLeaf, func(number uint32, page *pages.Page, cells []cell) error {
			if len(cells) > 0 {
				m.suspect(heldRows{table, number, idsIn(page, cells)})
			}
			return nil
		}))
	}
	for i, rows := range m.held {
		if rows.leaf != 0 && !stays[i] {
			m.suspect(rows)
		}
	}
	return err
}

// copyChanges suspects the rows that the changed pages held.
func (m *Mirror) copyChanges(src pages.Source, file *os.File) error {
	added := int(src.Count()) - len(m.digests)
	m.digests, m.holders = append(m.digests, make([]pages.Digest, added)...), append(m.holders, make([]uint32, added)...)
	var page pages.Page
	for n := range src.Count() {
		digest, err := digestOf(src, n)
		if err == nil && digest == m.digests[n] {
			continue
		}
		if err = cmp.Or(err, src.Read(n, &page)); err == nil {
			_, err = file.WriteAt(page[:], int64(n)*pages.Size)
		}
		if err != nil {
			return err
		}
		if holder := m.holders[n+1]; holder != 0 {
			m.suspect(m.held[holder-1])
		}
		m.digests[n], m.holders[n+1] = digest, 0
	}
	return nil
}

func (m *Mirror) suspect(rows heldRows) {
	if rows.leaf == 0 {
		delete(m.Suspects, rows.table)
	} else {
		m.Suspects[rows.table] = append(m.Suspects[rows.table], rows.ids)
	}
}
