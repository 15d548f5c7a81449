package pages

import (
	"cmp"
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
type Encoder struct {
	// Sources are unchanged pages whose bytes the changes are likely to repeat. A delta lists them too, so that it can copy from them.
	Sources []uint32
}

var encodings = sync.Pool{New: func() any { return &encoding{matcher: matcher{cells: new(cellMatcher)}} }}

// encoding is one delta in the making.
type encoding struct {
	parcel  *Parcel
	sources []uint32
	numbers []uint32
	fresh   []*Page
	shares  []share
	matcher matcher
	body    body
}

// body is a delta's body in the making. It is compressed as it grows, so a large one is never whole in memory.
type body struct {
	blocks  [][]byte // compressed
	bytes   int      // in blocks
	open    []byte   // what follows them
	scratch []byte
	// hasNodes says that some of its pages are spelled by their cells.
	hasNodes bool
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
func (x *Encoder) Encode(base Source, sum Checksum, c Changes) (delta []byte, after Checksum, err error) {
	return x.EncodeWith(nil, base, sum, c)
}

// EncodeWith is Encode for changes whose bytes are mostly in a parcel that base holds. The delta gives its key away.
func (x *Encoder) EncodeWith(parcel *Parcel, base Source, sum Checksum, c Changes) (delta []byte, after Checksum, err error) {
	e := encodings.Get().(*encoding)
	defer e.recycle()
	e.parcel, e.sources, e.matcher.byCells = parcel, x.Sources, parcel == nil && len(c.Pages) <= maxNodes && x.Sources == nil

	if after, err = e.list(base, sum, c); err != nil {
		return nil, 0, err
	}
	b := &e.body
	if err := e.spell(); err != nil {
		return nil, 0, err
	}
	if len(b.blocks) == 0 && len(b.open) < compressFrom {
		return slices.Concat(parcel.header(), e.format(formatPlain), b.open), after, nil
	}
	whole := b.open
	if err := b.closeBlock(); err != nil {
		return nil, 0, err
	}
	if len(b.blocks) == 1 && b.bytes >= len(whole) {
		return slices.Concat(parcel.header(), e.format(formatPlain), whole), after, nil
	}
	return slices.Concat(slices.Insert(b.blocks, 0, parcel.header(), e.format(formatCompressed))...), after, nil
}

func (e *encoding) format(base byte) []byte {
	if e.body.hasNodes {
		base += withNodes
	}
	return []byte{base}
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
	if err := e.matcher.spell(&e.body, e.fresh, 0, len(e.fresh)); err != nil {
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
	m := &e.matcher
	m.old = append(m.old, e.parcel.pages()...)
	m.sources = m.sources[:0]
	for _, n := range e.sources {
		if i, listed := slices.BinarySearch(e.numbers, n); listed {
			m.sources = append(m.sources, i)
		}
	}
	m.prepare(e.fresh)
	list := binary.AppendUvarint(binary.AppendUvarint(e.body.open, uint64(c.Count)), uint64(len(e.numbers)))
	e.body.hasNodes = slices.Contains(m.isNode, true)
	next := uint32(0)
	for i, n := range e.numbers {
		gap := uint64(n - next)
		if e.body.hasNodes {
			gap <<= 1
		}
		if m.isNode[i] {
			gap++
		}
		list, next = binary.AppendUvarint(list, gap), n+1
	}
	e.body.open = list
	return sum, nil
}

// collect lists the pages that really changed, with both their versions.
func (e *encoding) collect(base Source, sum Checksum, c Changes) (Checksum, error) {
	written, err := writtenPages(e.numbers, base.Count(), c, e.sources)
	if err != nil {
		return 0, err
	}
	old := slices.Grow(e.matcher.old, len(written))[:len(written)]
	isSource := func(n uint32) bool { return e.sources != nil && n < base.Count() && c.Pages[n] == nil }
	e.shares = divide(e.shares, len(written))
	err = eachShare(e.shares, func(s *share) {
		for i := s.from; i < s.to && s.err == nil; i++ {
			n, held := written[i], len(s.read)
			page := cmp.Or(c.Pages[n], &zero)
			if old[i], s.err = s.read.load(base, n); isSource(n) {
				continue
			} else if s.err != nil || old[i] != &zero && *old[i] == *page {
				old[i] = nil
			} else if s.sum = s.sum.replace(n, old[i], page); e.parcel.holdsFrame(n) {
				old[i] = &zero
				s.read.recycleFrom(held)
			}
		}
	})
	for _, s := range e.shares {
		sum += s.sum
	}
	e.numbers, e.matcher.old = written[:0], old[:0]
	for i, n := range written {
		if old[i] != nil {
			page := cmp.Or(c.Pages[n], &zero)
			if isSource(n) {
				page = old[i]
			}
			e.numbers, e.matcher.old, e.fresh = append(e.numbers, n), append(e.matcher.old, old[i]), append(e.fresh, page)
		}
	}
	if clear(old[len(e.numbers):]); err == nil && len(e.numbers) > MaxChanged {
		err = ErrTooLarge
	}
	return sum, err
}

// spell completes e.body. The shares of a large one are compressed apart, and joined.
func (e *encoding) spell() error {
	if len(e.fresh) < keepPages {
		return e.matcher.spell(&e.body, e.fresh, 0, len(e.fresh))
	}
	shares := divide(nil, len(e.fresh))
	err := cmp.Or(e.body.closeBlock(), eachShare(shares, func(s *share) {
		m := e.matcher
		s.err = cmp.Or(m.spell(&s.body, e.fresh, s.from, s.to), s.body.closeBlock())
	}))
	for _, s := range shares {
		e.body.blocks, e.body.bytes = append(e.body.blocks, s.body.blocks...), e.body.bytes+s.body.bytes
	}
	return err
}

// writtenPages appends, in order, the pages that c writes or adds to a database of count pages, with the sources among them.
func writtenPages(dst []uint32, count uint32, c Changes, sources []uint32) ([]uint32, error) {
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
	for _, n := range sources {
		if n < min(count, c.Count) && c.Pages[n] == nil {
			dst = append(dst, n)
		}
	}
	slices.Sort(dst)
	dst = slices.Compact(dst)
	for n := count; n < c.Count; n++ {
		dst = append(dst, n)
	}
	return dst, nil
}

func (e *encoding) recycle() {
	large := len(e.matcher.old) > keepPages
	e.parcel, e.sources, e.matcher.byCells = nil, nil, false
	clear(e.matcher.cells.old)
	for i := range e.shares {
		e.shares[i].read.recycle()
	}
	clear(e.matcher.old)
	clear(e.fresh)
	e.numbers, e.matcher.old, e.fresh = e.numbers[:0], e.matcher.old[:0], e.fresh[:0]
	e.body = body{open: e.body.open[:0], scratch: e.body.scratch}
	if !large {
		encodings.Put(e)
	}
}
