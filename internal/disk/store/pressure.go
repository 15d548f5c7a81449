package store

import "sync/atomic"

// Each strand in use holds a log, and pages that it has yet to save. Its own limits on those suit a roomy disk with few
// such strands, so together they also have a budget: a share of the space that is left before growth stops.

// transientShare allows for the copies of a log that Pebble makes, and for the dead ones that it has yet to delete.
const transientShare = 8

// pressure sums what the strands in use could give back by a checkpoint, or will need for it.
type pressure struct{ transient, lingering, dirty atomic.Int64 }

// AddLingering counts the memory that unused strands keep, since they have put a checkpoint off. A negative number takes it back.
func (p *pressure) AddLingering(bytes int64) { p.lingering.Add(bytes) }

// Lingering returns that sum.
func (p *pressure) Lingering() int64 { return p.lingering.Load() }

// AddTransient counts such bytes. A negative number takes them back.
func (p *pressure) AddTransient(bytes int64) { p.transient.Add(bytes) }

// Pressed reports whether a strand of a size in bytes should keep as few of them as it can.
func (s *Store) Pressed(strandBytes int64) bool {
	return s.transient.Load() > s.beyond(reserveFor(strandBytes)+growthMargin)/transientShare
}

// AddDirty counts the memory of the changed pages of strands that are in use. A negative number takes it back.
func (p *pressure) AddDirty(bytes int64) { p.dirty.Add(bytes) }

// Dirty returns that sum.
func (p *pressure) Dirty() int64 { return p.dirty.Load() }
