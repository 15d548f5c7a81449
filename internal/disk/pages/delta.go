package pages

import (
	"errors"
	"slices"
)

// A delta lists the changed pages, then spells each as literals and copies. The old versions of the listed pages
// form one address space, so a copy can follow cells that a b-tree moved between pages. A packed node of
// a b-tree is spelled far more briefly by its cells: see btree.go.
// docs/formats/delta.md gives the bytes.
const (
	formatPlain      = 1
	formatCompressed = 2
	formatParcel     = 3
	// withNodes, added to either of the first two, says that the list marks some pages as spelled by their cells.
	withNodes = 4
	// formatDense is followed by its coded part, and then by one of the first two: see dense.go.
	formatDense = 8

	copyInPlace = 0 // from the same offset of the page's old version
	copyMoved   = 1 // from anywhere in the address space
	copyZeros   = 2
	copyBits    = 2
)

const (
	// MaxChanged is the most pages that one delta may change or add.
	MaxChanged = 1 << 17
	// MaxDense is the same for a dense delta.
	MaxDense = maxNodes
	// MaxDelta bounds a delta's size in bytes, once it is compressed.
	MaxDelta = 64 << 20
)

var (
	// ErrBadDelta means that a delta is damaged, or was made for another base.
	ErrBadDelta = errors.New("bad page delta")
	// ErrTooLarge means that a delta would pass [MaxChanged] or [MaxDelta].
	ErrTooLarge = errors.New("too many changes for one delta")
)

// zero is the old version of every new page.
var (
	zero     Page
	zeroHash = Hash(&zero)
)

// oldPages is a delta's address space: page i of its list starts at address i*Size.
type oldPages []*Page

// copies are the old pages that had to be read, since their source wouldn't lend them. It is also a [Scratch] in memory.
type copies []*Page

// Count implements [Source].
func (c *copies) Count() uint32 { return uint32(len(*c)) }

// Lend implements [Lender].
func (c *copies) Lend(n uint32) *Page { return (*c)[n] }

// Read implements [Source].
func (c *copies) Read(n uint32, dst *Page) error {
	*dst = *c.Lend(n)
	return nil
}

// Append implements [Scratch].
func (c *copies) Append(page *Page) error {
	kept := New()
	*kept, *c = *page, append(*c, kept)
	return nil
}

// load returns page n of base. It is valid until recycle.
func (c *copies) load(base Source, n uint32) (*Page, error) {
	if n >= base.Count() {
		return &zero, nil
	}
	if page := Borrow(base, n); page != nil {
		return page, nil
	}
	page := New()
	*c = append(*c, page)
	return page, base.Read(n, page)
}

// recycleFrom gives up the pages that were read since there were so many.
func (c *copies) recycleFrom(count int) {
	for _, page := range (*c)[count:] {
		Recycle(page)
	}
	*c = slices.Delete(*c, count, len(*c))
}

func (c *copies) recycle() { c.recycleFrom(0) }

// from returns the bytes from an address to the end of its page.
func (o oldPages) from(address int) []byte { return o[uint(address)/Size][uint(address)%Size:] }

// replace updates sum for page n, whose old version came from load.
func (sum Checksum) replace(n uint32, old, page *Page) Checksum {
	if old != &zero {
		sum -= Term(n, Hash(old))
	}
	if page == &zero {
		return sum + Term(n, zeroHash)
	}
	return sum + Term(n, Hash(page))
}

func zigzag(v int) uint64 { return zigzag64(int64(v)) }

func zigzag64(v int64) uint64 { return uint64(v<<1 ^ v>>63) }

func unzigzag(v int64) int64 { return v>>1 ^ -(v & 1) }
