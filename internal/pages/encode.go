package pages

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
)

const (
	// compressFrom is the size below which zstd saves too few bytes for its microseconds.
	compressFrom = 1024
	// keepPages bounds the scratch space that outlives one large delta.
	keepPages = 1024
)

// Encoder makes deltas. The zero value is ready to use. Scratch space is pooled across the process,
// so an idle strand's encoder costs nothing.
type Encoder struct{}

var encodings = sync.Pool{New: func() any { return new(encoding) }}

// encoding is one delta in the making.
type encoding struct {
	numbers []uint32
	fresh   []*Page
	read    copies
	matcher matcher
	body    body
}

// body is a delta's body in the making. It is compressed as it grows, so a large one is never whole in memory.
type body struct {
	blocks  [][]byte // compressed
	bytes   int      // in blocks
	open    []byte   // what follows them
	scratch []byte
}

func (b *body) closeBlock() error {
	b.scratch = Compress(b.scratch[:0], b.open)
	block := slices.Clone(b.scratch)
	b.blocks, b.bytes, b.open = append(b.blocks, block), b.bytes+len(block), b.open[:0]
	if b.bytes >= MaxDelta {
		return ErrTooLarge
	}
	return nil
}

// Encode returns the delta from base to changes, compressed when that pays, and sum updated to match.
// Pages that equal their old versions cost nothing.
func (*Encoder) Encode(base Source, sum Checksum, c Changes) (delta []byte, after Checksum, err error) {
	e := encodings.Get().(*encoding)
	defer e.recycle()

	if after, err = e.list(base, sum, c); err != nil {
		return nil, 0, err
	}
	b := &e.body
	if err := e.matcher.spell(b, e.fresh); err != nil {
		return nil, 0, err
	}
	if len(b.blocks) == 0 && len(b.open) < compressFrom {
		return slices.Concat([]byte{formatPlain}, b.open), after, nil
	}
	whole := b.open
	if err := b.closeBlock(); err != nil {
		return nil, 0, err
	}
	if len(b.blocks) == 1 && b.bytes >= len(whole) {
		return slices.Concat([]byte{formatPlain}, whole), after, nil
	}
	return slices.Concat(slices.Insert(b.blocks, 0, []byte{formatCompressed})...), after, nil
}

// Blocks returns the body of the delta that [Encoder.Encode] would make, in parts that [Decompress] takes one by one.
// The body holds every byte of the changes that base lacks, in order. It empties c, so that each page can be freed once it is spelled.
func Blocks(base Source, c Changes) ([][]byte, error) {
	e := encodings.Get().(*encoding)
	defer e.recycle()
	if _, err := e.list(base, 0, c); err != nil {
		return nil, err
	}
	clear(c.Pages)
	if err := e.matcher.spell(&e.body, e.fresh); err != nil {
		return nil, err
	}
	if err := e.body.closeBlock(); err != nil {
		return nil, err
	}
	return e.body.blocks, nil
}

// list starts e.body with the list of pages, and returns sum updated to match the changes.
func (e *encoding) list(base Source, sum Checksum, c Changes) (Checksum, error) {
	removed, err := sumFrom(base, c.Count)
	if err != nil {
		return 0, err
	}
	if sum, err = e.collect(base, sum-removed, c); err != nil {
		return 0, err
	}
	list := binary.AppendUvarint(binary.AppendUvarint(e.body.open, uint64(c.Count)), uint64(len(e.numbers)))
	next := uint32(0)
	for _, n := range e.numbers {
		list = binary.AppendUvarint(list, uint64(n-next))
		next = n + 1
	}
	e.body.open = list
	return sum, nil
}

// collect lists the pages that really changed, with both their versions.
func (e *encoding) collect(base Source, sum Checksum, c Changes) (Checksum, error) {
	written, err := writtenPages(e.numbers, base.Count(), c)
	if err != nil {
		return 0, err
	}
	e.numbers = written[:0]
	for _, n := range written {
		page := c.Pages[n]
		if page == nil {
			page = &zero
		}
		old, err := e.read.load(base, n)
		if err != nil {
			return 0, err
		}
		if old != &zero && *old == *page {
			continue
		}
		if len(e.numbers) == MaxChanged {
			return 0, ErrTooLarge
		}
		e.numbers, e.matcher.old, e.fresh = append(e.numbers, n), append(e.matcher.old, old), append(e.fresh, page)
		sum = sum.replace(n, old, page)
	}
	return sum, nil
}

// writtenPages appends, in order, the pages that c writes or adds to a database of count pages.
func writtenPages(dst []uint32, count uint32, c Changes) ([]uint32, error) {
	if c.Count > count && c.Count-count > MaxChanged {
		return nil, ErrTooLarge
	}
	for n := range c.Pages {
		if n >= c.Count {
			return nil, fmt.Errorf("page %d was written in a database of %d pages", n, c.Count)
		}
		if n < count {
			dst = append(dst, n)
		}
	}
	slices.Sort(dst)
	for n := count; n < c.Count; n++ {
		dst = append(dst, n)
	}
	return dst, nil
}

func (e *encoding) recycle() {
	large := len(e.numbers) > keepPages
	e.read.recycle()
	clear(e.matcher.old)
	clear(e.fresh)
	e.numbers, e.matcher.old, e.fresh = e.numbers[:0], e.matcher.old[:0], e.fresh[:0]
	e.body = body{open: e.body.open[:0], scratch: e.body.scratch}
	if !large {
		encodings.Put(e)
	}
}
