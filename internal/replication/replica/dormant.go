package replica

import (
	"time"

	"github.com/strandline/strandline/internal/trust/roster"
)

// Dormant is what spares a replica that is opened again from reading its pages.
type Dormant struct {
	at        point
	roster    *roster.Roster
	freePages uint32
	rested    time.Time
}

// Idle reports whether the replica has saved everything and come to rest, and nobody holds a snapshot or watches it.
func (r *Replica) Idle() bool {
	state := r.State()
	return !r.awake.Load() && state.Usable() && state.Index == r.checkpointed.Load() && !r.Watched() && r.pages.Holders() <= 1
}

// Fold returns what is to be kept of a replica that has been closed. Until it is opened again, shed takes the place of [Replica.Shed].
func (r *Replica) Fold(shed func(upTo uint64)) *Dormant {
	r.log.BeforeWaiting(func() {})
	r.log.WhenPinning(shed)
	r.rest()
	state := r.State()
	if !state.Usable() {
		return nil
	}
	return &Dormant{point{state.Index, state.Checksum}, state.Roster, r.freePages.Load(), r.rested}
}
