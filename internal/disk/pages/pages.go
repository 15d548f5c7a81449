// Package pages describes a database as numbered pages, and encodes the difference between two states of it.
// It knows nothing of SQL.
package pages

// Size is the size of every page in bytes.
const Size = 4096

// Page is the contents of one page. Once shared, a page is never changed.
type Page = [Size]byte

// Blank is a page of zeros that anyone may share. Deleting rows leaves many.
var Blank = new(Page)

// Source is a database at one moment. Pages are numbered from 0. [Encoder.Encode] may read it from several goroutines.
type Source interface {
	// Count is the number of pages.
	Count() uint32
	// Read copies page n, which must be below Count, into dst.
	Read(n uint32, dst *Page) error
}

// Scratch is a Source that starts empty, and holds pages for a while.
type Scratch interface {
	Source
	// Append adds a copy of a page.
	Append(page *Page) error
}

// Lender is a Source that holds some of its pages in memory, and can spare a reader the copy.
type Lender interface {
	// Lend returns page n, which must be below Count, or nil if it has to be read.
	Lend(n uint32) *Page
}

// RunReader is a Source that never changes, and can read several pages for about the price of one.
type RunReader interface {
	// ReadRun fills some of dst with the pages from first on, and returns how many. It leaves any trouble for Read to report.
	ReadRun(first uint32, dst []Page) int
}

// Borrow returns page n if src will lend it, and otherwise nil.
func Borrow(src Source, n uint32) *Page {
	if lender, ok := src.(Lender); ok {
		return lender.Lend(n)
	}
	return nil
}

// Changes turns one state of a database into the next.
type Changes struct {
	// Count is the number of pages afterwards.
	Count uint32
	// Pages holds the new contents of the pages that were written. All are numbered below Count.
	Pages map[uint32]*Page
}

// Absorb adds later changes. The pages that those replace or drop are used again by [Decode], so nobody else may hold them.
func (c *Changes) Absorb(later Changes) {
	if later.Count < c.Count {
		for n, page := range c.Pages {
			if n >= later.Count {
				delete(c.Pages, n)
				Recycle(page)
			}
		}
	}
	for n, page := range later.Pages {
		if old := c.Pages[n]; old != nil {
			Recycle(old)
		}
		c.Pages[n] = page
	}
	c.Count = later.Count
}

// Overlay is a Source with Changes on top.
type Overlay struct {
	Base    Source
	Changes Changes
}

// Count implements [Source].
func (o Overlay) Count() uint32 { return o.Changes.Count }

// Read implements [Source]. A page that neither layer holds is zero.
func (o Overlay) Read(n uint32, dst *Page) error {
	switch page := o.Changes.Pages[n]; {
	case page != nil:
		*dst = *page
	case n < o.Base.Count():
		return o.Base.Read(n, dst)
	default:
		*dst = Page{}
	}
	return nil
}

// Lend implements [Lender].
func (o Overlay) Lend(n uint32) *Page {
	if page := o.Changes.Pages[n]; page != nil || n >= o.Base.Count() {
		return page
	}
	return Borrow(o.Base, n)
}

// Empty is the database with no pages.
type Empty struct{}

// Count implements [Source].
func (Empty) Count() uint32 { return 0 }

// Read implements [Source].
func (Empty) Read(_ uint32, dst *Page) error {
	*dst = Page{}
	return nil
}
