package dbfile

import (
	"errors"
	"math"
	"os"

	"github.com/strandline/strandline/internal/disk/pages"
)

// Spill is a source with changed pages on top, which wait in a temporary file. It is a [pages.Scratch]. Close it.
type Spill struct {
	base  pages.Source
	count uint32
	tmp   TempSpace
	what  string
	dir   string
	file  *os.File
	// slots has, by page, 0 if it is unchanged, blankSlot, or its place in the file, counting from 1. A map would take ten times the memory.
	slots []uint32
	size  int64
}

const (
	blankSlot = math.MaxUint32
	// GrowthStep is how much a temporary file grows between two looks at the room.
	GrowthStep = 1 << 20
)

// NewSpill returns one that has so many pages, and changes none yet. An error calls it what.
func (t TempSpace) NewSpill(what string, base pages.Source, count uint32) *Spill {
	return &Spill{base: base, count: count, tmp: t, what: what}
}

// Count implements [pages.Source].
func (s *Spill) Count() uint32 { return s.count }

// Resize sets how many pages it has.
func (s *Spill) Resize(count uint32) { s.count = count }

// Revert drops any change to a page.
func (s *Spill) Revert(n uint32) {
	if s.Has(n) {
		s.slots[n] = 0
	}
}

// Has reports whether it changes a page.
func (s *Spill) Has(n uint32) bool { return int(n) < len(s.slots) && s.slots[n] != 0 }

// Read implements [pages.Source].
func (s *Spill) Read(n uint32, dst *pages.Page) (err error) {
	switch {
	case !s.Has(n) && n < s.base.Count():
		err = s.base.Read(n, dst)
	case !s.Has(n) || s.slots[n] == blankSlot:
		*dst = pages.Page{}
	default:
		_, err = s.file.ReadAt(dst[:], int64(s.slots[n]-1)*pages.Size)
	}
	return err
}

// Put changes a page.
func (s *Spill) Put(n uint32, page *pages.Page) error {
	s.slots = append(s.slots, make([]uint32, max(int(n)+1-len(s.slots), 0))...)
	if s.slots[n] == 0 || s.slots[n] == blankSlot {
		if *page == *pages.Blank {
			s.slots[n] = blankSlot
			return nil
		}
		if err := s.makeRoom(); err != nil {
			return err
		}
		s.size += pages.Size
		s.slots[n] = uint32(s.size / pages.Size)
	}
	_, err := s.file.WriteAt(page[:], int64(s.slots[n]-1)*pages.Size)
	return err
}

func (s *Spill) makeRoom() (err error) {
	if s.size%GrowthStep == 0 {
		err = s.tmp.Check(GrowthStep)
	}
	if s.file == nil && err == nil {
		if s.dir, err = s.tmp.NewFolder(s.what); err == nil {
			s.file, err = os.CreateTemp(s.dir, "pages")
		}
	}
	return err
}

// Append implements [pages.Scratch].
func (s *Spill) Append(page *pages.Page) error {
	s.count++
	return s.Put(s.count-1, page)
}

// Take moves pages to the file.
func (s *Spill) Take(c pages.Changes) error {
	for n, page := range c.Pages {
		if err := s.Put(n, page); err != nil {
			return err
		}
	}
	s.count = c.Count
	clear(c.Pages)
	return nil
}

// Close deletes the file.
func (s *Spill) Close() error {
	if s.file == nil {
		return nil
	}
	return errors.Join(s.file.Close(), os.RemoveAll(s.dir))
}
