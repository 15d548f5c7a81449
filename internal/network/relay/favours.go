package relay

import (
	"hash/maphash"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
)

// favourSlots is several times the pairs that talk through a busy relay within a second.
const favourSlots = 1 << 16

// favours remembers which devices have lately said of which others that they store one of their strands.
// A relay can't know who is storage, and a sender's own word would let anyone go first. So it takes the receiver's.
//
// It goes by keys, so that a voter that has restarted is known at once.
//
// Every frame to storage says it again, so the table can simply overwrite, and needs no lock and no sweep.
type favours struct {
	seed  maphash.Seed
	slots [favourSlots]atomic.Uint64
}

func newFavours() *favours { return &favours{seed: maphash.MakeSeed()} }

// slot returns a pair's place, and what that holds if it was filled in this spell of [timing.MaxRelayRest].
func (f *favours) slot(now time.Time, by, storage ids.Device) (slot *atomic.Uint64, tag uint64) {
	tag = maphash.Comparable(f.seed, [2]ids.Device{by, storage})
	return &f.slots[tag%favourSlots], tag + uint64(now.Unix()/int64(timing.MaxRelayRest/time.Second))
}

func (f *favours) add(now time.Time, by, storage ids.Device) {
	if slot, tag := f.slot(now, by, storage); slot.Load() != tag {
		slot.Store(tag)
	}
}

// has believes this spell and the last.
func (f *favours) has(now time.Time, by, storage ids.Device) bool {
	slot, tag := f.slot(now, by, storage)
	return tag-slot.Load() <= 1
}
