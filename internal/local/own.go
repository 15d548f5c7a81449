package local

import (
	"sync/atomic"

	"github.com/strandline/strandline/internal/wire"
)

// OwnCommits is what a device knows of the commits that were acknowledged to it, so that a stale read can say when it
// lacks one. Recording each would add a sync to its wait, so they are recorded when the node stops. After a crash the
// device assumes the worst until a majority has told it more.
type OwnCommits struct {
	acknowledged atomic.Uint64
	forgetful    atomic.Bool
}

// Acknowledged returns the log index of the device's latest commit.
func (o *OwnCommits) Acknowledged() uint64 { return o.acknowledged.Load() }

// Note says that a log index covers commits that were acknowledged to this device.
func (o *OwnCommits) Note(index uint64) {
	for old := o.acknowledged.Load(); old < index && !o.acknowledged.CompareAndSwap(old, index); {
		old = o.acknowledged.Load()
	}
}

// MayLack reports whether the state at a log index may lack one of them.
func (o *OwnCommits) MayLack(index uint64) bool { return o.Forgetful() || index < o.Acknowledged() }

// Forgetful reports whether there may be later ones than Acknowledged says.
func (o *OwnCommits) Forgetful() bool { return o.forgetful.Load() }

// Forget says that a crash may have erased the memory of some.
func (o *OwnCommits) Forget() { o.forgetful.Store(true) }

// Recall takes a read index, which covers any that were forgotten.
func (o *OwnCommits) Recall(index uint64) {
	if o.Forgetful() {
		o.Note(index)
		o.forgetful.Store(false)
	}
}

// SaveOwnCommits records them, once the strand has stopped.
func (s *Strand) SaveOwnCommits() error {
	return s.Remember(func(m *wire.Membership) {
		m.Forgetful = s.Own.Forgetful()
		if own := s.Own.Acknowledged(); own > s.Replica.SafeIndex() {
			m.Acknowledged = own
		}
	})
}
