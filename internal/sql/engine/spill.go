package engine

import (
	"errors"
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
	// slots has each page's place in the file, or blankSlot.
	slots map[uint32]int64
	size  int64
}

const (
	blankSlot = -1
	// spillStep is how much the file grows between two looks at the room.
	spillStep = 1 << 20
)

// NewSpill returns one that has so many pages, and changes none yet. An error calls it what.
func (t TempSpace) NewSpill(what string, base pages.Source, count uint32) *Spill {
	return &Spill{base: base, count: count, tmp: t, what: what, slots: map[uint32]int64{}}
}

// Count implements [pages.Source].
func (s *Spill) Count() uint32 { return s.count }

// Has reports whether it changes a page.
func (s *Spill) Has(n uint32) bool {
	_, ok := s.slots[n]
	return ok
}

// Read implements [pages.Source].
func (s *Spill) Read(n uint32, dst *pages.Page) (err error) {
	switch at, ok := s.slots[n]; {
	case !ok && n < s.base.Count():
		err = s.base.Read(n, dst)
	case !ok || at == blankSlot:
		*dst = pages.Page{}
	default:
		_, err = s.file.ReadAt(dst[:], at)
	}
	return err
}

// Put changes a page.
func (s *Spill) Put(n uint32, page *pages.Page) error {
	at, ok := s.slots[n]
	if !ok || at == blankSlot {
		if *page == *pages.Blank {
			s.slots[n] = blankSlot
			return nil
		}
		if err := s.makeRoom(); err != nil {
			return err
		}
		at, s.slots[n], s.size = s.size, s.size, s.size+pages.Size
	}
	_, err := s.file.WriteAt(page[:], at)
	return err
}

func (s *Spill) makeRoom() (err error) {
	if s.size%spillStep == 0 {
		err = s.tmp.Check(spillStep)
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
