package store

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"sync"

	"github.com/strandline/strandline/internal/disk/pages"
)

// A host has a few changed pages in each of thousands of strands, which wait minutes for a checkpoint. Those are where rows
// are being added, so much of each is still zeros. A head that nobody has used for a while is kept compact: in one buffer,
// without its zeros. It is expanded before anybody can hold it, so no reader meets that form.

const (
	// expandedHeads is how many heads stay as they are. A host gets through so many in a few seconds, and a phone never.
	expandedHeads = 512
	// maxCompacted keeps expanding a head to tens of microseconds.
	maxCompacted = 48
	// A compact page is its number, a bit for each of its chunks, and the chunks that are not zeros.
	chunkSize, compactHeader = pages.Size / 64, 4 + 8
)

// compactHead stands for the head's recent pages, while its view has none.
type compactHead struct {
	data  []byte
	pages int
}

// expanded lists the strands whose heads have lately been used. A new one takes the place of the oldest.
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

// noteUse follows whatever may have left the head unheld. The caller holds p.mu, as for the rest of this file.
func (p *Pages) noteUse() {
	if !p.mayCompact() || p.listed.Swap(true) {
		return
	}
	if other := p.store.expanded.add(p); other != nil {
		// One that is in use is listed again when that ends.
		if other.listed.Store(false); other.mu.TryLock() {
			defer other.mu.Unlock()
			other.compactHead()
		}
	}
}

// mayCompact goes by the rules for recycling a page.
func (p *Pages) mayCompact() bool {
	size := p.head.view.Load().recent.size
	return p.head.refs == 0 && size > 0 && size <= maxCompacted && p.expired == 0 && !slices.ContainsFunc(p.old, (*Snapshot).isRead)
}

func (p *Pages) compactHead() {
	if !p.mayCompact() {
		return
	}
	v := p.head.view.Load()
	var nodes [maxCompacted]*recentNode
	var filled [maxCompacted]uint64
	count, size := 0, 0
	v.recent.root.eachNode(func(node *recentNode) {
		nodes[count], filled[count] = node, filledChunks(node.page)
		count, size = count+1, size+compactHeader+chunkSize*bits.OnesCount64(filled[count])
	})
	data := make([]byte, 0, size)
	for i, node := range nodes[:count] {
		data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint32(data, node.n), filled[i])
		for rest := filled[i]; rest != 0; rest &= rest - 1 {
			data = append(data, chunkOf(node.page, bits.TrailingZeros64(rest))[:]...)
		}
		if len(p.old) == 0 || p.old[len(p.old)-1].number < node.born {
			pages.Recycle(node.page)
		}
	}
	v.forgetChanged(v.table.kept.Load())
	p.compact = compactHead{data, count}
	p.head.view.Store(&view{table: v.table})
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

// expandHead precedes any use of the head's pages.
func (p *Pages) expandHead() {
	if p.compact.data == nil {
		return
	}
	v := *p.head.view.Load()
	for data := p.compact.data; len(data) > 0; {
		n, filled, page := binary.LittleEndian.Uint32(data), binary.LittleEndian.Uint64(data[4:]), pages.Blank
		if data = data[compactHeader:]; filled != 0 {
			page = pages.New()
			clear(page[:])
		}
		for ; filled != 0; filled &= filled - 1 {
			data = data[copy(chunkOf(page, bits.TrailingZeros64(filled))[:], data):]
		}
		v.recent = v.recent.with(n, page, p.head.number)
	}
	p.compact = compactHead{}
	p.head.view.Store(&v)
}
