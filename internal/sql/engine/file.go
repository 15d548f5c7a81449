package engine

import (
	"bytes"
	"cmp"
	"fmt"
	"io"

	"github.com/ncruces/go-sqlite3"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/pages"
)

// file is the database as one connection sees it: a source that it never changes, under the pages that the
// open transaction has written. Whatever happens to the connection, dropping those pages undoes the transaction.
type file struct {
	private
	base    pages.Source
	written map[uint32]*pages.Page
	count   uint32
	// moved counts the pages that SQLite has read or added since its cache was emptied.
	moved int
	// diverged says that SQLite has written since the file was attached, so its cache may have pages that the base lacks.
	diverged bool

	// first is the base's page 0, which SQLite reads in pieces before each transaction.
	first pages.Page
	ahead readAhead

	// overhaul, if set, takes the written pages.
	overhaul *Overhaul

	// observer, if set, is shown each page that SQLite reads.
	observer *schemaPages

	maxCount    uint32 // 0 means no limit
	maxWritten  int    // likewise
	maxNewBytes int    // likewise
	newBytes    int
	// scratchMemory is the part of scratchBytes that is not on disk.
	scratchBytes, scratchMemory int64
	// draw is asked before more memory is taken.
	draw func(bytes int64) error
	// spareDir takes the temporary files for which TMPDIR has no room. Phones and containers often have none.
	spareDir string

	// err explains the last I/O error that SQLite was given: a limit that was passed, or a fault of the source.
	err error
	// outOfPages says that the limit was maxCount or maxWritten, and outOfWritten that it was the second.
	outOfPages, outOfWritten bool
}

func newFile(spareDir string) *file {
	return &file{written: map[uint32]*pages.Page{}, spareDir: spareDir, draw: func(int64) error { return nil }}
}

// attach puts the file on base, with nothing written.
func (f *file) attach(base pages.Source) error {
	f.base, f.count, f.first, f.ahead = base, base.Count(), pages.Page{}, readAhead{}
	f.diverged = false
	f.forgetWritten()
	if f.count > 0 {
		if err := base.Read(0, &f.first); err != nil {
			return fmt.Errorf("read page 0: %w", err)
		}
	}
	return nil
}

func (f *file) forgetWritten() {
	const large = 64
	if len(f.written) > large {
		f.written = map[uint32]*pages.Page{} // clearing a large map would cost its size every time
	} else if len(f.written) > 0 {
		clear(f.written)
	}
}

// schemaCookie is the base's count of schema changes. It is comparable only along one history.
func (f *file) schemaCookie() uint32 { return word(&f.first, cookieField) }

// keepChangeCounter undoes SQLite's count of commits, which it raises once after each lock and which nothing here reads.
// A quiet strand's every payment would otherwise change page 0. The header has it twice, and the two must stay equal.
func (f *file) keepChangeCounter() {
	const counter, repeated = 24, 92
	page, was := f.written[0], f.first[counter:counter+4]
	if page == nil || page == pages.Blank {
		return
	}
	copy(page[counter:], was)
	copy(page[repeated:], was)
	if *page == f.first {
		delete(f.written, 0)
		pages.Recycle(page)
	}
}

// moveTo hands the written pages to changes, which must be the top layer of the file's base, and own its pages.
func (f *file) moveTo(changes *pages.Changes) {
	// SQLite skips some new pages, such as the one that holds its lock bytes.
	for n := changes.Count; n < f.count; n++ {
		if f.written[n] == nil {
			f.written[n] = pages.Blank
		}
	}
	for n, page := range f.written {
		pages.Recycle(changes.Pages[n])
		if changes.Pages[n] = page; n == 0 {
			f.first = *page
		}
	}
	changes.Count = f.count
	f.forgetWritten()
}

func (f *file) ReadAt(p []byte, off int64) (int, error) {
	if off/pages.Size >= int64(f.count) {
		return 0, io.EOF
	}
	n := uint32(off / pages.Size)
	page := f.written[n]
	switch {
	case page != nil:
	case f.overhaul != nil && f.overhaul.spill.Has(n):
		page = pages.New()
		defer pages.Recycle(page)
		if f.err = cmp.Or(f.err, f.overhaul.spill.Read(n, page)); f.err != nil {
			return 0, sqlite3.IOERR_READ
		}
	case n == 0:
		page = &f.first
	case n >= f.base.Count():
		clear(p)
		return len(p), nil
	default:
		if page = pages.Borrow(f.base, n); page != nil {
			break
		}
		if page = f.ahead.page(f.base, n); page != nil {
			break
		}
		// A page in between keeps the source's code away from SQLite's memory, which the watchdog may freeze.
		page = pages.New()
		defer pages.Recycle(page)
		if err := f.base.Read(n, page); err != nil {
			f.err = fmt.Errorf("read page %d: %w", n, err)
			return 0, sqlite3.IOERR_READ
		}
	}
	if f.observer != nil {
		f.observer.add(n, page)
	}
	f.moved++
	return copy(p, page[off%pages.Size:]), nil
}

func (f *file) WriteAt(p []byte, off int64) (int, error) {
	if len(p) != pages.Size || off%pages.Size != 0 {
		return 0, sqlite3.IOERR_WRITE
	}
	n := uint32(off / pages.Size)
	f.diverged = true
	page := f.written[n]
	if page == nil {
		f.countNewBytes(n, p)
		if err := f.checkLimits(n); err != nil {
			f.outOfPages = true
			return 0, f.refuse(err)
		}
		if err := f.draw(pages.Size); err != nil {
			return 0, f.refuse(err)
		}
	}
	if n >= f.count {
		f.count, f.moved = n+1, f.moved+1
	}
	if f.overhaul != nil {
		if err := f.overhaul.write(n, p); err != nil {
			return 0, f.refuse(err)
		}
		return len(p), nil
	}
	if page == nil || page == pages.Blank {
		if *(*pages.Page)(p) == *pages.Blank {
			f.written[n] = pages.Blank
			return len(p), nil
		}
		page = pages.New()
		f.written[n] = page
	}
	copy(page[:], p)
	clearUnused(n, page)
	return len(p), nil
}

// countNewBytes estimates what a page adds to the transaction's delta. A payment has too few pages to pay for that.
func (f *file) countNewBytes(n uint32, page []byte) {
	const freePages, block = 16, 64
	if f.maxNewBytes == 0 || len(f.written) < freePages {
		return
	}
	old := pages.New()
	defer pages.Recycle(old)
	if n >= f.base.Count() || f.base.Read(n, old) != nil {
		*old = *pages.Blank
	}
	for at := 0; at < pages.Size; at += block {
		if part := page[at : at+block]; !bytes.Equal(part, old[at:at+block]) && !bytes.Equal(part, pages.Blank[:block]) {
			f.newBytes += block
		}
	}
}

func (f *file) checkLimits(n uint32) error {
	const pagesPerMiB = 1 << 20 / pages.Size
	switch {
	case f.maxCount > 0 && n >= f.maxCount && n >= f.base.Count():
		return failure.New(failure.TooLarge, "the strand has reached its size limit, which for this member is %.0f MiB: delete something to make room",
			float64(f.maxCount)/pagesPerMiB)
	case f.maxWritten > 0 && len(f.written) >= f.maxWritten, f.newBytes > f.maxNewBytes:
		f.outOfWritten = true
		return failure.New(failure.TooLarge, "the transaction changes more than %g MiB of pages: split it into several",
			float64(f.maxWritten)/pagesPerMiB)
	}
	return nil
}

// refuse notes the first reason for failing, and returns the error to give SQLite.
func (f *file) refuse(reason error) error {
	if f.err == nil {
		f.err = reason
	}
	return sqlite3.FULL
}

func (f *file) Truncate(size int64) error {
	f.count = uint32(size / pages.Size)
	for n := range f.written {
		if n >= f.count {
			delete(f.written, n)
		}
	}
	return nil
}

func (f *file) Size() (int64, error) { return int64(f.count) * pages.Size, nil }
func (*file) Close() error           { return nil }
