package pages

import (
	"bytes"
	"encoding/binary"
	"math/bits"
	"slices"
)

const (
	minCopy = 4
	// longCopy is a copy so good that no other source is tried.
	longCopy = 48
	// The index holds the window bytes at every stride-th offset of a rewritten page. The stride widens for a delta
	// with more than denseWindows of them, whose copies are long, and whose encoding holds up the batches behind it.
	window, minStride, maxStride = 8, 4, 32
	denseWindows                 = 1 << 18
	maxIndexBits                 = 22
	// followsWithin is more than the headers and lengths that come between two runs of moved bytes.
	followsWithin = 16
	// A page counts as rewritten once copies from within itself leave more than this many bytes to send.
	rewrittenAbove = 192
	// Rows may have moved to other pages once a delta rewrites minMoved of them, and one in so many of all that it changes.
	minMoved = 32
	// pointersEnd bounds the array of two-byte cell pointers at the front of a b-tree page.
	// An insert shifts it, so nearby offsets are tried there.
	pointersEnd = Size / 4
)

var pointerShifts = [...]int{-2, -4, -6, -8, 2}

// matcher spells pages as literals and copies from old pages. Most pages were edited in place, and are matched against
// their own old version alone. Only the few that were rewritten pay for a hash index.
type matcher struct {
	old oldPages
	// sources are the places in old of [Encoder.Sources].
	sources []int
	index   []uint32 // hash of a window → its address
	shift   uint     // turns a 64-bit hash into a position in index
	edits   []byte   // the spellings of edited pages, end to end
	ends    []int    // where each page's spelling ends in edits; rewritten pages have none
	// follows is the address after the last long copy. Bytes that have moved in bulk go on from about there.
	follows int
	// growth is how far the page that is being spelled has pushed its bytes into the zeros at its end.
	growth int

	// byCells lets packed nodes be spelled by their cells. isNode says which were, and their spellings are among the edits.
	byCells bool
	cells   *cellMatcher
	isNode  []bool
}

// prepare spells the pages that were edited in place, and indexes what the others may copy. fresh[i] replaces m.old[i].
func (m *matcher) prepare(fresh []*Page) {
	m.edits, m.ends, m.isNode, m.follows = m.edits[:0], m.ends[:0], m.isNode[:0], 0
	m.cells.reset()
	if m.byCells {
		m.cells.prepare(m.old, fresh)
	}
	var rewritten []int
	for i, page := range fresh {
		edits, isNode := m.cells.spell(m.edits, i, page)
		m.isNode = append(m.isNode, isNode)
		if isNode {
			m.edits = edits
		} else if len(fresh) > keepPages && isUnlike(page, m.old[i]) {
			rewritten = append(rewritten, i)
		} else if edits, ok := m.spellPage(m.edits, i, page, false); ok {
			m.edits = edits
		} else {
			rewritten = append(rewritten, i)
		}
		m.ends = append(m.ends, len(m.edits))
	}
	if len(rewritten) > 0 {
		rewritten = append(m.withEmptied(rewritten, fresh), m.sources...)
		for i := len(fresh); i < len(m.old); i++ { // a parcel's pages
			rewritten = append(rewritten, i)
		}
		m.buildIndex(rewritten)
	}
}

// withEmptied adds the pages that have been emptied, if enough were rewritten for their bytes to have moved there,
// as they do when a table is rebuilt.
func (m *matcher) withEmptied(rewritten []int, fresh []*Page) []int {
	if len(rewritten) < max(minMoved, len(fresh)/minMoved) {
		return rewritten
	}
	for i, page := range fresh {
		if *page == zero {
			rewritten = append(rewritten, i)
		}
	}
	return rewritten
}

// spell adds the spellings of some pages to a body, until that is over its limit. Copies of m may spell at once.
func (m *matcher) spell(b *body, fresh []*Page, from, to int) error {
	start := 0
	if from > 0 {
		start = m.ends[from-1]
	}
	for i := from; i < to; i++ {
		end := m.ends[i]
		if end > start {
			b.open = append(b.open, m.edits[start:end]...)
		} else {
			b.open, _ = m.spellPage(b.open, i, fresh[i], true)
		}
		fresh[i] = nil // which may free it
		if start = end; len(b.open) >= blockSize {
			if err := b.closeBlock(); err != nil {
				return err
			}
		}
	}
	return nil
}

// isUnlike reports whether a few samples of a page all differ from its old version, and from zeros.
func isUnlike(page, old *Page) bool {
	for at := Size / 16; at < Size; at += Size / 8 {
		if sample := binary.LittleEndian.Uint64(page[at:]); sample == 0 || sample == binary.LittleEndian.Uint64(old[at:]) {
			return false
		}
	}
	return true
}

func (m *matcher) buildIndex(rewritten []int) {
	rewritten = slices.DeleteFunc(rewritten, func(i int) bool { return m.old[i] == &zero })
	stride := min(max(len(rewritten)*Size/denseWindows, minStride), maxStride)
	stride = max(stride, len(rewritten)/(1<<maxIndexBits/Size)) // or later pages would push the first out
	size := min(bits.Len(uint(len(rewritten)*Size/stride))+1, maxIndexBits)
	m.shift = uint(64 - size)
	m.index = slices.Grow(m.index[:0], 1<<size)[:1<<size]
	clear(m.index)
	for _, i := range rewritten {
		old := m.old[i]
		for at := 0; at+window <= Size; at += stride {
			m.index[m.position(old[at:])] = uint32(i*Size + at)
		}
	}
}

func (m *matcher) position(b []byte) uint64 {
	return binary.LittleEndian.Uint64(b) * 0x9e3779b97f4a7c15 >> (m.shift & 63)
}

// match is a run of a new page that a copy can produce.
type match struct {
	length  int
	address int // or fromZeros
}

const fromZeros = -1

// spellPage appends the spelling of page i. Without the index, it gives up on a page that was rewritten.
func (m *matcher) spellPage(dst []byte, i int, page *Page, indexed bool) (_ []byte, ok bool) {
	limit := len(dst) + rewrittenAbove
	done, displacement := 0, 0
	m.growth = commonSuffix(m.old[i][:], zero[:]) - commonSuffix(page[:], zero[:])
	for at := 0; at+minCopy <= Size; {
		if !indexed && len(dst)+at-done > limit {
			return nil, false
		}
		var best match
		if indexed && at-done < followsWithin {
			best = m.follow(page[at:])
		}
		if best.length < longCopy {
			best = m.bestMatch(i, page, at, indexed)
		}
		if best.length < minCopy {
			// Hurry through data that matches nothing. Odd steps still meet every offset of the index.
			at += (at-done)>>6 | 1
			continue
		}
		for at > done && best.address > 0 && best.address%Size > 0 && page[at-1] == m.old.from(best.address - 1)[0] {
			at, best.address, best.length = at-1, best.address-1, best.length+1
		}
		dst = appendLiteral(dst, page[done:at])
		switch here := i*Size + at; best.address {
		case here:
			dst = binary.AppendUvarint(dst, uint64(best.length<<copyBits|copyInPlace))
		case fromZeros:
			dst = binary.AppendUvarint(dst, uint64(best.length<<copyBits|copyZeros))
		default:
			dst = binary.AppendUvarint(dst, uint64(best.length<<copyBits|copyMoved))
			dst = binary.AppendVarint(dst, int64(best.address-here-displacement))
			if displacement = best.address - here; best.length >= longCopy {
				m.follows = best.address + best.length
			}
		}
		at += best.length
		done = at
	}
	if done < Size {
		dst = appendLiteral(dst, page[done:])
	}
	return dst, true
}

func appendLiteral(dst, literal []byte) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(literal))), literal...)
}

// bestMatch returns the longest copy that it can find for page[at:], which holds at least minCopy bytes.
func (m *matcher) bestMatch(i int, page *Page, at int, indexed bool) (best match) {
	want, old := page[at:], m.old[i]
	first := binary.LittleEndian.Uint32(want)
	if binary.LittleEndian.Uint32(old[at:]) == first {
		if best = (match{commonPrefix(want, old[at:]), i*Size + at}); best.length >= longCopy {
			return best
		}
	}
	if first == 0 {
		best.prefer(commonPrefix(want, zero[:]), fromZeros)
	}
	if at < pointersEnd {
		for _, shift := range &pointerShifts {
			if from := at + shift; from >= 0 && binary.LittleEndian.Uint32(old[from:]) == first {
				best.prefer(commonPrefix(want, old[from:]), i*Size+from)
			}
		}
	}
	if from := at - m.growth; m.growth != 0 && from >= 0 && from+minCopy <= Size && binary.LittleEndian.Uint32(old[from:]) == first {
		best.prefer(commonPrefix(want, old[from:]), i*Size+from)
	}
	if indexed && len(want) >= window {
		address := int(m.index[m.position(want)])
		if source := m.old.from(address); binary.LittleEndian.Uint64(source) == binary.LittleEndian.Uint64(want) {
			best.prefer(commonPrefix(want, source), address)
		}
	}
	return best
}

// follow looks just past the last long copy, which unlike the index is in the processor's cache.
func (m *matcher) follow(want []byte) match {
	if m.follows == 0 || m.follows/Size >= len(m.old) || len(want) < window {
		return match{}
	}
	source := m.old.from(m.follows)
	skipped := bytes.Index(source[:min(len(source), followsWithin+window)], want[:window])
	if skipped < 0 {
		return match{}
	}
	return match{commonPrefix(want, source[skipped:]), m.follows + skipped}
}

// prefer takes another source if it is longer by more than its address costs.
func (best *match) prefer(length, address int) {
	if length > best.length+1 {
		*best = match{length, address}
	}
}

// commonPrefix returns how many leading bytes a and b share.
func commonPrefix(a, b []byte) (n int) {
	const block = 256 // long runs go through the runtime's vector comparison
	end := min(len(a), len(b))
	for ; n+8 <= end; n += 8 {
		if n == 64 {
			for n+block+8 <= end && string(a[n:n+block]) == string(b[n:n+block]) {
				n += block
			}
		}
		if x := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); x != 0 {
			return n + bits.TrailingZeros64(x)/8
		}
	}
	for n < end && a[n] == b[n] {
		n++
	}
	return n
}
