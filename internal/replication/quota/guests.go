package quota

import (
	"maps"
	"math"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/pages"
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

// Crowds reports whether others need the room of a dismissed strand. A creator's growth within the host's limits needs only its own.
func (q *Quota) Crowds(id ids.Strand) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.lackedDisk || q.nearlyFull() || q.outgrowsDismissed(q.shares[id].creator)
}

func (q *Quota) nearlyFull() bool { return q.Bytes > 0 && q.total > q.Bytes-q.Bytes/10 }

// Debt returns how many pages of a strand's overdrafts its creator's other strands have taken already. Each strand may pass
// its room a little, in order to delete something. If each had that to itself, a creator could multiply it by making more.
func (q *Quota) Debt(id ids.Strand) uint32 {
	if q == nil {
		return 0
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	return uint32(min(q.debt(id)/pages.Size, math.MaxInt32))
}

func (q *Quota) debt(id ids.Strand) int64 {
	held := q.shares[id]
	all := q.guests[held.creator]
	others := all.bytes + all.granted - held.bytes - held.archive - held.granted()
	return max(min(-q.roomBesideGrants(id), others), 0)
}

// Unasked returns the size in bytes that a strand may reach on the room that its leader last heard of. All of a creator's
// strands have heard of the same room, some of them long ago, when they were fewer. Parts that shrink with the square of
// their number add up to under half of it, whenever each was told. The least part is smaller than an empty strand.
func (q *Quota) Unasked(id ids.Strand) int64 {
	if q == nil || q.BytesEach == 0 {
		return math.MaxInt64
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	held := q.shares[id]
	if held.creator.IsZero() {
		return math.MaxInt64
	}
	const least = 4 * pages.Size
	strands := int64(q.guests[held.creator].strands)
	return held.bytes + max((q.creatorRoom(id)-held.bytes)/(4*strands*strands), least)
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
	return q.admit(id, creator, bytes)
}

// InTheWay returns the dismissed strands that must go before [Quota.Admit] can succeed: none, or else the creator's own,
// or else all. It fails if not even that would do. It changes nothing.
func (q *Quota) InTheWay(id ids.Strand, creator ids.Device, bytes int64) (map[ids.Strand]bool, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	// The trials are undone under the same lock, and must set off no deletion meanwhile.
	q.onTrial = true
	lifted, gone := map[ids.Strand]share{}, map[ids.Strand]bool{}
	if held, known := q.shares[id]; known {
		lifted[id] = held
	}
	defer func() {
		q.release(id)
		for other, held := range lifted {
			q.set(other, held)
		}
		q.onTrial = false
	}()
	err := q.admit(id, creator, bytes)
	for _, anyones := range []bool{false, true} {
		if err == nil || q.dismissed.strands == 0 {
			break
		}
		for other, held := range q.shares {
			if held.dismissed && other != id && (anyones || held.creator == creator) {
				lifted[other], gone[other] = held, true
				q.release(other)
			}
		}
		err = q.admit(id, creator, bytes)
	}
	return gone, err
}

func (q *Quota) admit(id ids.Strand, creator ids.Device, bytes int64) error {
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

// HasCreator reports whether a strand is known to have been brought by another device.
func (q *Quota) HasCreator(id ids.Strand) bool {
	if q == nil {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	return !q.shares[id].creator.IsZero()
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
