package store

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/strandline/strandline/internal/disk/pages"
)

// A host has a few changed pages in each of thousands of strands, which wait minutes for a checkpoint. Those are where rows
// are being added, so much of each is still zeros. The snapshots of a strand that nobody has used for a while are kept compact:
// each in one buffer, without its zeros. One is expanded before anybody can hold it unparked, so no reader meets that form.

const (
	// expandedStrands is how many strands stay as they are. A host gets through so many in a few seconds, and a phone never.
	expandedStrands = 512
	// maxCompacted keeps expanding a snapshot to tens of microseconds.
	maxCompacted = 48
	// A compact page is its number, a bit for each of its chunks, and the chunks that are not zeros.
	chunkSize, compactHeader = pages.Size / 64, 4 + 8
)

// compact stands for a view's recent pages.
type compact struct {
	data  []byte
	pages int
}

// expanded lists the strands whose pages have lately been used. A new one takes the place of the oldest.
type expanded struct {
	mu      sync.Mutex
	strands []*Pages
	oldest  int
}

func (e *expanded) add(p *Pages) (displaced *Pages) {
	e.mu.Lock()
	defer e.mu.Unlock()
	displaced, e.strands[e.oldest] = e.strands[e.oldest], p
	e.oldest = (e.oldest + 1) % len(e.strands)
	return displaced
}

func (e *expanded) remove(p *Pages) {
	e.mu.Lock()
	defer e.mu.Unlock()
	if i := slices.Index(e.strands, p); i >= 0 {
		e.strands[i] = nil
	}
}

// noteUse follows whatever may have left the strand unread. The caller holds p.mu, as for the rest of this file.
func (p *Pages) noteUse() {
	if p.listed.Load() || !p.mayCompact() {
		return
	}
	p.listed.Store(true)
	if other := p.store.expanded.add(p); other != nil {
		// One that is in use is listed again when that ends.
		if other.listed.Store(false); other.mu.TryLock() {
			defer other.mu.Unlock()
			other.compactAll()
		}
	}
}

// mayCompact reports whether there are a few pages, which nobody can be reading.
func (p *Pages) mayCompact() bool {
	isRead, most := p.head.isRead() || p.expired > 0, p.head.view.Load().recent.size
	for _, s := range p.old {
		isRead, most = isRead || s.isRead(), max(most, s.view.Load().recent.size)
	}
	return !isRead && most > 0 && most <= maxCompacted
}

func (p *Pages) compactAll() {
	if !p.mayCompact() {
		return
	}
	p.recycle() // which empties the list of superseded pages, so that none is recycled twice
	if v := p.head.view.Load(); v.recent.size > 0 {
		v.forgetChanged(v.table.kept.Load())
	}
	freed := make([]*pages.Page, 0, 2*maxCompacted) // snapshots share most of their pages
	for _, s := range append(slices.Clip(p.old), p.head) {
		if v := s.view.Load(); v.recent.size > 0 {
			s.view.Store(&view{table: v.table, compact: compactOf(v.recent)})
			v.recent.root.each(func(_ uint32, page *pages.Page) {
				if !slices.Contains(freed, page) {
					freed = append(freed, page)
				}
			})
		}
	}
	for _, page := range freed {
		pages.Recycle(page)
	}
}

func compactOf(r recent) compact {
	var filled [maxCompacted]uint64
	count, size := 0, 0
	r.root.each(func(_ uint32, page *pages.Page) {
		filled[count] = filledChunks(page)
		count, size = count+1, size+compactHeader+chunkSize*bits.OnesCount64(filled[count])
	})
	c := compact{data: make([]byte, 0, size)}
	r.root.each(func(n uint32, page *pages.Page) {
		c.data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(c.data, n), filled[c.pages])
		for rest := filled[c.pages]; rest != 0; rest &= rest - 1 {
			c.data = append(c.data, chunkOf(page, bits.TrailingZeros64(rest))[:]...)
		}
		c.pages++
	})
	return c
}

func chunkOf(page *pages.Page, i int) *[chunkSize]byte { return (*[chunkSize]byte)(page[i*chunkSize:]) }

func filledChunks(page *pages.Page) (filled uint64) {
	for i := range pages.Size / chunkSize {
		if *chunkOf(page, i) != [chunkSize]byte{} {
			filled |= 1 << i
		}
	}
	return filled
}

// expand returns new pages, which are born with the head of that number.
func (c compact) expand(number uint64) (r recent) {
	for data := c.data; len(data) > 0; {
		n, filled, page := binary.LittleEndian.Uint32(data), binary.LittleEndian.Uint64(data[4:]), pages.Blank
		if data = data[compactHeader:]; filled != 0 {
			page = pages.New()
			clear(page[:])
		}
		for ; filled != 0; filled &= filled - 1 {
			data = data[copy(chunkOf(page, bits.TrailingZeros64(filled))[:], data):]
		}
		r = r.with(n, page, number)
	}
	return r
}

// hold adds a reference that may read.
func (s *Snapshot) hold() *Snapshot {
	if v := s.view.Load(); v != nil && v.compact.pages > 0 {
		s.view.Store(&view{table: v.table, recent: v.compact.expand(s.number)})
	}
	s.refs++
	return s
}

// readable returns the view for a reader, or nil if the snapshot has expired. It needs no lock.
func (s *Snapshot) readable() *view {
	v := s.view.Load()
	if v != nil && v.compact.pages > 0 {
		panic("store: a snapshot was read by a reference that is parked")
	}
	return v
}
