package relay

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/strandline/strandline/internal/network/hop"
)

// favourSlots is several times the pairs that talk through a busy relay within a second.
const favourSlots = 1 << 16

// favours remembers which connections have lately said of which others that they store one of their strands.
// A relay can't know who is storage, and a sender's own word would let anyone go first. So it takes the receiver's.
//
// Every frame to storage says it again, so the table can simply overwrite, and needs no lock and no sweep.
type favours struct {
	seed  maphash.Seed
	slots [favourSlots]atomic.Uint64
}

func newFavours() *favours { return &favours{seed: maphash.MakeSeed()} }

func (f *favours) slot(by, storage *guest) (slot *atomic.Uint64, tag uint64) {
	tag = maphash.Comparable(f.seed, [2]hop.ConnID{by.id, storage.id})
	return &f.slots[tag%favourSlots], tag
}

func (f *favours) add(by, storage *guest) {
	if slot, tag := f.slot(by, storage); slot.Load() != tag {
		slot.Store(tag)
		storage.storage.Store(true)
	}
}

func (f *favours) has(by, storage *guest) bool {
	slot, tag := f.slot(by, storage)
	return slot.Load() == tag
}
