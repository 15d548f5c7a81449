package relay

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/strandline/strandline/internal/hop"
)

// vouchSlots is several times the pairs that talk through a busy relay within a second.
const vouchSlots = 1 << 16

// vouches remembers which connections have lately said of which others that they store one of their strands.
// A relay can't know who is storage, and a sender's own word would let anyone go first. So it takes the receiver's.
//
// Every frame to storage says it again, so the table can simply overwrite, and needs no lock and no sweep.
type vouches struct {
	seed  maphash.Seed
	slots [vouchSlots]atomic.Uint64
}

func newVouches() *vouches { return &vouches{seed: maphash.MakeSeed()} }

func (v *vouches) slot(by, storage *guest) (slot *atomic.Uint64, tag uint64) {
	tag = maphash.Comparable(v.seed, [2]hop.ConnID{by.id, storage.id})
	return &v.slots[tag%vouchSlots], tag
}

func (v *vouches) add(by, storage *guest) {
	if slot, tag := v.slot(by, storage); slot.Load() != tag {
		slot.Store(tag)
		storage.storage.Store(true)
	}
}

func (v *vouches) has(by, storage *guest) bool {
	slot, tag := v.slot(by, storage)
	return slot.Load() == tag
}
