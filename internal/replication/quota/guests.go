package quota

import (
	"maps"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
)

// ErrShare refuses a strand whose creator has had its share of the host.
var ErrShare = failure.New(failure.Overloaded, "the host stores as much for this device as its owner allows any one")

// guest is what one creator's strands take together.
type guest struct {
	strands int
	bytes   int64
	// dismissedBytes, which are not among those, belong to its strands that have removed this host.
	dismissedBytes int64
	// granted is how much more its strands may grow by their grants.
	granted int64
}

func (q *Quota) charge(creator ids.Device, change guest) {
	g := q.guests[creator]
	g.strands, g.bytes, g.dismissedBytes = g.strands+change.strands, g.bytes+change.bytes, g.dismissedBytes+change.dismissedBytes
	g.granted += change.granted
	if q.guests[creator] = g; g.strands == 0 {
		delete(q.guests, creator)
	}
}

// outgrowsDismissed reports whether a creator has grown into the part of its share that its dismissed strands take.
func (q *Quota) outgrowsDismissed(creator ids.Device) bool {
	g := q.guests[creator]
	return q.BytesEach > 0 && !creator.IsZero() && g.dismissedBytes > 0 && g.bytes+g.dismissedBytes > q.BytesEach
}

// hasPlace reports why a creator can't bring one more strand, if it can't.
func (q *Quota) hasPlace(creator ids.Device) error {
	held, tenth := q.guests[creator].strands, (q.Strands+5)/10
	switch {
	case len(q.shares) >= q.Strands:
		return ErrFull
	case q.StrandsEach > 0 && held >= q.StrandsEach:
		return ErrShare
	case q.StrandsEach == 0 && len(q.shares) >= q.Strands-tenth && held > tenth:
		return ErrShare
	}
	return nil
}

// Admit makes room for a strand that a creator brings, or says why there is none.
func (q *Quota) Admit(id ids.Strand, creator ids.Device, bytes int64) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if _, known := q.shares[id]; known {
		return q.reserve(id, bytes, 0)
	}
	if err := q.hasPlace(creator); err != nil {
		return err
	}
	q.set(id, share{creator: creator})
	err := q.reserve(id, bytes, 0)
	if err != nil {
		q.release(id)
	}
	return err
}

// Credit notes who brought a strand that was there before.
func (q *Quota) Credit(id ids.Strand, creator ids.Device) {
	if q == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	held := q.shares[id]
	held.creator = creator
	q.set(id, held)
}

// Usage is how much of a quota is taken.
type Usage struct {
	Strands int
	Bytes   int64
	// MostStrands and MostBytes are those of the creators who have most.
	MostStrands int
	MostBytes   int64
	// Outgrown counts the strands whose commits the host no longer takes.
	Outgrown int
}

// Usage adds up what is stored.
func (q *Quota) Usage() Usage {
	q.mu.Lock()
	u := Usage{Strands: len(q.shares), Bytes: q.total}
	for creator, g := range q.guests {
		if !creator.IsZero() {
			u.MostStrands, u.MostBytes = max(u.MostStrands, g.strands), max(u.MostBytes, g.bytes)
		}
	}
	strands := slices.Collect(maps.Keys(q.shares))
	q.mu.Unlock()
	for _, id := range strands {
		if q.Over(id) {
			u.Outgrown++
		}
	}
	return u
}
