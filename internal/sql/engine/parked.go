package engine

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"slices"

	"github.com/strandline/strandline/internal/disk/pages"
)

// Parked pages are free to SQLite, so every state is a sound database, but they hold something: the new pages of an
// [Overhaul] before its switch, and the old ones after it. They have the first trunks of the free list, and the header's
// spare bytes say how many. A Writer's SQLite is shown the list without them, so nothing takes one until it has been
// cleared. docs/formats/overhauls.md has the bytes. Page numbers count from 1, as SQLite's do.

// Offsets in the header, and in a trunk.
const (
	sizeField, cookieField                                     = 28, 40
	parkedField, lastParkedField, doneField, totalField, proof = 72, 76, 80, 84, 88
	spareEnd                                                   = 92
	nextTrunk, leafCount, firstLeaf                            = 0, 4, 8
)

const (
	// leavesPerTrunk is as many as SQLite puts on one.
	leavesPerTrunk = trunkSpan - 1
	// lockPage holds SQLite's lock bytes, and is never used.
	lockPage = 1<<30/pages.Size + 1
)

var errMalformedFreeList = errors.New("the list of free pages is malformed")

func word(page *pages.Page, at int) uint32 { return binary.BigEndian.Uint32(page[at:]) }

func setWord(page *pages.Page, at int, value uint32) { binary.BigEndian.PutUint32(page[at:], value) }

// Progress is what a state's header says of an [Overhaul], in pages.
type Progress struct {
	// Done of Total have been written to the strand. While Total is 0, Done have been prepared. Both are 0 if none is under way.
	Done, Total uint32
	// Parked pages have yet to be cleared, unless one is under way.
	Parked uint32
}

// String says what the overhaul has done.
func (p Progress) String() string {
	const perMB = 1e6 / float64(pages.Size)
	if p.Total > 0 {
		return fmt.Sprintf("it has written %.0f of %.0f MB", float64(p.Done)/perMB, float64(p.Total)/perMB)
	}
	return fmt.Sprintf("it has prepared %.0f MB", float64(p.Done)/perMB)
}

// proofOf tells the spare bytes from those of a file that another program has written.
func proofOf(first *pages.Page) uint32 {
	return crc32.Update(crc32.ChecksumIEEE(first[firstTrunk:freeCount+4]), crc32.IEEETable, first[parkedField:proof])
}

func progressIn(first *pages.Page) Progress {
	p := Progress{Done: word(first, doneField), Total: word(first, totalField), Parked: word(first, parkedField)}
	if p == (Progress{}) || word(first, proof) != proofOf(first) {
		return Progress{}
	}
	return p
}

// ProgressOf returns the zero value for a database that can't be read.
func ProgressOf(src pages.Source) (p Progress) {
	inHeader(src, func(first *pages.Page) { p = progressIn(first) })
	return p
}

// parking is a Writer's account of the parked pages.
type parking struct {
	Progress
	// first and last are trunks, and tail is a copy of the last, which leads on to the rest of the list.
	first, last uint32
	tail        *pages.Page
	// cleared counts the leaves of the first that are known to be blank.
	cleared int
}

func parkingOf(src pages.Source) (p parking, err error) {
	inHeader(src, func(first *pages.Page) {
		if p.Progress = progressIn(first); p.Parked > 0 {
			p.first, p.last = word(first, firstTrunk), word(first, lastParkedField)
		}
	})
	if p.Parked > 0 {
		p.tail, _, err = readTrunk(src, p.last)
	}
	return p, err
}

func readTrunk(src pages.Source, number uint32) (trunk *pages.Page, leaves []uint32, _ error) {
	if trunk = new(pages.Page); number < 2 || number > src.Count() {
		return nil, nil, errMalformedFreeList
	}
	if err := src.Read(number-1, trunk); err != nil {
		return nil, nil, err
	}
	for i := range int(min(word(trunk, leafCount), (pages.Size-firstLeaf)/4)) {
		if leaves = append(leaves, word(trunk, firstLeaf+4*i)); leaves[i] < 2 || leaves[i] > src.Count() {
			return nil, nil, errMalformedFreeList
		}
	}
	return trunk, leaves, nil
}

// freeSet returns the first so many pages of the free list, or all of it, with its trunks or without.
func freeSet(src pages.Source, count uint32, withTrunks bool) (free pageSet, _ error) {
	first := new(pages.Page)
	if err := src.Read(0, first); err != nil {
		return nil, err
	}
	for next, seen := word(first, firstTrunk), uint32(0); seen < min(count, word(first, freeCount)); {
		trunk, leaves, err := readTrunk(src, next)
		if err != nil {
			return nil, err
		}
		if seen += 1 + uint32(len(leaves)); withTrunks {
			free.add(next)
		}
		for _, leaf := range leaves {
			free.add(leaf)
		}
		next = word(trunk, nextTrunk)
	}
	return free, nil
}

// unparked is a Writer's pages as its SQLite sees them.
type unparked struct{ w *Writer }

func (u unparked) Count() uint32 { return u.w.batch.Changes.Count }

func (u unparked) Lend(n uint32) *pages.Page {
	if n == 0 && u.w.parked.Progress != (Progress{}) {
		return nil
	}
	return u.w.batch.Lend(n)
}

func (u unparked) Read(n uint32, dst *pages.Page) error {
	err := u.w.batch.Read(n, dst)
	if p := &u.w.parked; n == 0 && p.Progress != (Progress{}) {
		if clear(dst[parkedField:spareEnd]); p.Parked > 0 {
			setWord(dst, firstTrunk, word(p.tail, nextTrunk))
			setWord(dst, freeCount, word(dst, freeCount)-p.Parked)
		}
	}
	return err
}

// showParked turns a header that lacks the parked pages into one that has them, and links their trunks to the others.
func (w *Writer) showParked(first *pages.Page) {
	p := &w.parked
	if clear(first[parkedField:spareEnd]); p.Progress == (Progress{}) {
		return
	}
	if p.Parked > 0 {
		if rest := word(first, firstTrunk); rest != word(p.tail, nextTrunk) {
			setWord(p.tail, nextTrunk, rest)
			w.put(p.last, new(*p.tail))
		}
		setWord(first, firstTrunk, p.first)
		setWord(first, freeCount, word(first, freeCount)+p.Parked)
		setWord(first, lastParkedField, p.last)
	}
	setWord(first, parkedField, p.Parked)
	setWord(first, doneField, p.Done)
	setWord(first, totalField, p.Total)
	setWord(first, proof, proofOf(first))
}

// put changes a page beneath SQLite, and takes it over.
func (w *Writer) put(number uint32, page *pages.Page) {
	w.keepEarlierPage(number - 1)
	pages.Recycle(w.batch.Changes.Pages[number-1])
	w.batch.Changes.Pages[number-1] = page
}

// beneathSQLite runs edit on the first page as SQLite sees it. The database is sound afterwards even if edit fails midway.
func (w *Writer) beneathSQLite(edit func(first *pages.Page) error) error {
	first := new(pages.Page)
	if err := errors.Join(w.connect(), unparked{w}.Read(0, first)); err != nil {
		return err
	}
	err := edit(first)
	w.showParked(first)
	w.put(1, first)
	if w.conn != nil && !w.conn.takesUp(unparked{w}, true) {
		w.conn = nil
	}
	return err
}

// parkTrunk parks a page as the trunk of some others. None of them may be on the free list.
func (w *Writer) parkTrunk(number uint32, leaves []uint32) {
	p, trunk := &w.parked, new(pages.Page)
	setWord(trunk, nextTrunk, p.first)
	setWord(trunk, leafCount, uint32(len(leaves)))
	for i, leaf := range leaves {
		setWord(trunk, firstLeaf+4*i, leaf)
	}
	if w.put(number, trunk); p.Parked == 0 {
		p.last, p.tail = number, new(*trunk)
	}
	p.first, p.cleared, p.Parked = number, 0, p.Parked+1+uint32(len(leaves))
}

// parkMore parks one trunk of free pages, or else adds a trunk with up to so many to the database.
func (w *Writer) parkMore(first *pages.Page, wanted int) (trunk uint32, leaves []uint32, err error) {
	if word(first, freeCount) > 0 {
		var page *pages.Page
		trunk = word(first, firstTrunk)
		if page, leaves, err = readTrunk(&w.batch, trunk); err != nil {
			return 0, nil, err
		}
		slices.Sort(leaves)
		setWord(first, firstTrunk, word(page, nextTrunk))
		setWord(first, freeCount, word(first, freeCount)-1-uint32(len(leaves)))
	} else {
		for count := &w.batch.Changes.Count; len(leaves) <= min(wanted, leavesPerTrunk); w.put(*count, pages.Blank) {
			if *count++; *count != lockPage {
				leaves = append(leaves, *count)
			}
		}
		setWord(first, sizeField, w.Size())
		trunk, leaves = leaves[0], leaves[1:]
	}
	w.parkTrunk(trunk, leaves)
	return trunk, leaves, nil
}

// Progress is that of the head.
func (w *Writer) Progress() Progress { return w.parked.Progress }

// ClearParked blanks up to so many of the pages that an Overhaul has left, and frees each trunk that is then all blank.
func (w *Writer) ClearParked(most int) error {
	if w.fence != nil {
		panic("engine: the pages of an overhaul that is under way must not be cleared")
	}
	return w.beneathSQLite(func(first *pages.Page) error {
		p := &w.parked
		for p.Done, p.Total = 0, 0; p.Parked > 0 && most > 0; most-- {
			trunk, leaves, err := readTrunk(&w.batch, p.first)
			if err != nil {
				return err
			}
			for ; p.cleared < len(leaves); p.cleared, most = p.cleared+1, most-1 {
				if most == 0 {
					return nil
				}
				w.put(leaves[p.cleared], pages.Blank)
			}
			number, freed := p.first, 1+uint32(len(leaves))
			if p.first, p.cleared, p.Parked = word(trunk, nextTrunk), 0, p.Parked-freed; p.Parked == 0 {
				*p = parking{}
			}
			setWord(trunk, nextTrunk, word(first, firstTrunk))
			w.put(number, trunk)
			setWord(first, firstTrunk, number)
			setWord(first, freeCount, word(first, freeCount)+freed)
		}
		return nil
	})
}

// cleared is a database as it will be once its parked pages have been.
type cleared struct {
	pages.Source
	parked pageSet
}

// withoutParked keeps dropped rows, and those of a migration that may never commit, out of a copy.
func withoutParked(src pages.Source) (pages.Source, error) {
	p := ProgressOf(src)
	if p == (Progress{}) {
		return src, nil
	}
	parked, err := freeSet(src, p.Parked, false)
	return cleared{src, parked}, err
}

func (c cleared) Read(n uint32, dst *pages.Page) error {
	if c.parked.has(n + 1) {
		*dst = pages.Page{}
		return nil
	}
	err := c.Source.Read(n, dst)
	if n == 0 {
		clear(dst[parkedField:spareEnd])
	}
	return err
}
