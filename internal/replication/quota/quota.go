// Package quota keeps count of what a host stores, and of how far a strand's voters will let it grow.
package quota

import (
	"cmp"
	"math"
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/pages"
)

// ErrFull refuses a strand for which the host has no room.
var ErrFull = failure.New(failure.Overloaded, "the host is full: it stores as many strands or bytes as its owner allows")

// Limits bound what a host takes on.
type Limits struct {
	// Strands bounds their number, and Bytes their sizes together, unless it is zero.
	Strands int
	Bytes   int64
	// StrandsEach and BytesEach bound what one creator brings, unless they are zero.
	StrandsEach int
	BytesEach   int64
}

// Quota is safe for concurrent use. A nil one has no limits.
//
// The last tenth of the bytes is kept for strands that are smaller than average, so one that grows without end is
// stopped before it can stop the others. Without StrandsEach, the last tenth of the places is kept from creators who
// have more than a tenth.
type Quota struct {
	Limits
	// crowded is signalled when the room that dismissed strands take is needed.
	crowded chan struct{}
	// squeezed is signalled when a strand grows beside another's changelog.
	squeezed chan struct{}

	mu     sync.Mutex
	shares map[ids.Strand]share
	guests map[ids.Device]guest // by creator
	total  int64
	// archived is the part of the total that changelogs take.
	archived int64
	// abandoned is the part of it that the files of abandoned histories take.
	abandoned int64
	// granted is how much more all the strands may grow by their grants.
	granted int64
	// dismissed is the part of the total that belongs to strands which have removed this host.
	dismissed guest
	// lackedDisk says that a strand has, since there were last none of those.
	lackedDisk bool
	// onTrial says that the counts are about to be put back.
	onTrial bool
}

type share struct {
	// creator is zero for a strand of the host's own member, or if it is not known.
	creator ids.Device
	bytes   int64
	// archive is what its changelog takes besides.
	archive int64
	// grant is the size that a write which is on its way would bring it to.
	grant int64
	// ceiling is set when the strand has grown without room. It is the size past which even a curbed strand is stopped.
	ceiling int64
	// curbed says that the strand's leader is keeping it from growing past this host's room.
	curbed bool
	// refused, unless zero, is the size for which the last entries were refused.
	refused int64
	// dismissed says that the strand has removed this host. Its bytes then count against nobody, as they can be deleted.
	dismissed bool
}

func (s share) granted() int64 { return max(s.grant-s.bytes, 0) }

// grace is how far a curbed strand may pass its room: by the writes that were under way when its leader learned of
// the room, by an admin's deletions, and by the leader's own records.
func (q *Quota) grace() int64 { return min(max(q.Bytes/10, 2<<20), 128<<20) }

// New returns a quota with nothing counted.
func New(l Limits) *Quota {
	return &Quota{Limits: l, crowded: make(chan struct{}, 1), squeezed: make(chan struct{}, 1), shares: map[ids.Strand]share{}, guests: map[ids.Device]guest{}}
}

// room returns the largest size that a counted strand may have.
func (q *Quota) room(id ids.Strand) int64 { return min(q.hostRoom(id, 0), q.creatorRoom(id)) }

func (q *Quota) creatorRoom(id ids.Strand) int64 {
	held := q.shares[id]
	if q.BytesEach == 0 || held.creator.IsZero() {
		return math.MaxInt64
	}
	return q.BytesEach - q.guests[held.creator].bytes + held.bytes
}

// hostRoom counts so many bytes that were granted to others as taken.
func (q *Quota) hostRoom(id ids.Strand, granted int64) int64 {
	if q.Bytes == 0 {
		return math.MaxInt64
	}
	taken, average := max(q.total-q.dismissed.bytes-q.shares[id].bytes, 0)+granted, int64(math.MaxInt64)
	if others := int64(len(q.shares) - q.dismissed.strands - 1); others > 0 {
		average = taken / others
	}
	free := q.Bytes - taken
	return max(free-q.Bytes/10, min(free, average))
}

func (q *Quota) fits(id ids.Strand, bytes int64) bool { return bytes <= q.room(id) }

// Room returns the size in bytes to which a strand may grow, beside what others have been granted.
func (q *Quota) Room(id ids.Strand) int64 {
	if q == nil {
		return math.MaxInt64
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.roomBesideGrants(id)
}

func (q *Quota) roomBesideGrants(id ids.Strand) int64 {
	held, ofCreator := q.shares[id], q.creatorRoom(id)
	if ofCreator != math.MaxInt64 {
		ofCreator -= q.guests[held.creator].granted - held.granted()
	}
	return min(q.hostRoom(id, q.granted-held.granted()), ofCreator)
}

// Grant notes the size that a counted strand is about to reach, or 0 if it is not about to grow.
func (q *Quota) Grant(id ids.Strand, bytes int64) {
	if q == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if held, known := q.shares[id]; known && held.grant != bytes {
		held.grant = bytes
		q.set(id, held)
	}
}

func (q *Quota) set(id ids.Strand, s share) {
	if was := q.shares[id]; !q.onTrial && q.archived > was.archive && s.bytes+s.archive > was.bytes+was.archive {
		task.Notify(q.squeezed)
	}
	q.release(id)
	q.shares[id], q.total = s, q.total+s.bytes+s.archive
	q.tally(s, 1)
	if !q.onTrial && (q.dismissed.strands > 0 && q.nearlyFull() || q.outgrowsDismissed(s.creator)) {
		task.Notify(q.crowded)
	}
}

func (q *Quota) tally(s share, sign int) {
	change := guest{strands: sign, bytes: int64(sign) * (s.bytes + s.archive), granted: int64(sign) * s.granted()}
	q.granted, q.archived = q.granted+change.granted, q.archived+int64(sign)*s.archive
	if s.dismissed {
		q.dismissed.strands, q.dismissed.bytes = q.dismissed.strands+sign, q.dismissed.bytes+change.bytes
		change.bytes, change.dismissedBytes = 0, change.bytes
	}
	q.charge(s.creator, change)
}

// Dismiss notes whether a counted strand has removed this host. Others may then have its room.
func (q *Quota) Dismiss(id ids.Strand, dismissed bool) {
	if q == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if held, known := q.shares[id]; known && held.dismissed != dismissed {
		held.dismissed, q.lackedDisk = dismissed, q.lackedDisk && q.dismissed.strands > 0
		q.set(id, held)
	}
}

// LacksDisk says that a strand has not found the disk that it needs, which dismissed strands may be taking.
func (q *Quota) LacksDisk() {
	if q == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.dismissed.strands > 0 {
		q.lackedDisk = true
		task.Notify(q.crowded)
	}
}

// Crowded is signalled when some dismissed strand must be deleted: see [Quota.Crowds].
func (q *Quota) Crowded() <-chan struct{} { return q.crowded }

func (q *Quota) release(id ids.Strand) {
	if held, known := q.shares[id]; known {
		delete(q.shares, id)
		q.total -= held.bytes + held.archive
		q.tally(held, -1)
	}
}

// Reserve makes room for a counted strand to reach a size by a copy, or says why there is none. If the host votes,
// that allows for what a leader lets a full strand add, or one that had missed those commits could never return.
func (q *Quota) Reserve(id ids.Strand, bytes int64, votes bool) error {
	if q == nil {
		return nil
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if !votes {
		return q.reserve(id, bytes, 0)
	}
	return q.reserve(id, bytes, q.grace()+AdminOverdraft*pages.Size)
}

func (q *Quota) reserve(id ids.Strand, bytes, overdraft int64) error {
	held, known := q.shares[id]
	switch {
	case !known || bytes <= held.bytes:
		return nil
	case bytes-overdraft > q.hostRoom(id, 0):
		return ErrFull
	case bytes-overdraft > q.creatorRoom(id):
		return ErrShare
	}
	held.bytes, held.ceiling, held.refused = bytes, 0, 0
	q.set(id, held)
	return nil
}

// Count notes that a strand has at least a size, whatever the limits. It was there before.
func (q *Quota) Count(id ids.Strand, bytes int64) { q.note(id, bytes, false) }

// Grew notes a strand's new size. If there was no room for that, it is [Quota.Over] until there is.
func (q *Quota) Grew(id ids.Strand, bytes int64) { q.note(id, bytes, true) }

func (q *Quota) note(id ids.Strand, bytes int64, grew bool) {
	if q == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if held, known := q.shares[id]; !known || bytes > held.bytes {
		q.set(id, held)
		if !grew || q.fits(id, bytes) {
			held.ceiling = 0
		} else if held.ceiling == 0 {
			held.ceiling = bytes + q.grace()
		}
		held.bytes = bytes
		q.set(id, held)
	}
}

// CountArchive notes how many bytes a counted strand's changelog takes.
func (q *Quota) CountArchive(id ids.Strand, bytes int64) {
	if q == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if held, known := q.shares[id]; known && held.archive != bytes {
		held.archive = bytes
		q.set(id, held)
	}
}

// CountAbandoned notes what the files of abandoned histories take. They count against no creator, who can't delete them.
func (q *Quota) CountAbandoned(bytes int64) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.total, q.abandoned = q.total+bytes-q.abandoned, bytes
}

// Curb notes whether a strand's leader is keeping it from growing past this host's room. The host then goes on taking
// its commits, since the strand needs this host to commit anything, a deletion included.
func (q *Quota) Curb(id ids.Strand, curbed bool) {
	if q == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if held, known := q.shares[id]; known && held.curbed != curbed {
		held.curbed = curbed
		q.shares[id] = held
	}
}

// Over reports whether a strand must take no more commits.
func (q *Quota) Over(id ids.Strand) bool {
	if q == nil {
		return false
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	held := q.shares[id]
	return q.overdrawn(id) || held.refused != 0 && !q.allows(id, held.refused)
}

func (q *Quota) overdrawn(id ids.Strand) bool {
	held := q.shares[id]
	if held.ceiling == 0 || q.fits(id, held.bytes) {
		return false
	}
	return !held.curbed || held.bytes > held.ceiling
}

// allows reports whether commits may bring a strand to a size. A leader that keeps to this host's room can't take them
// back, and the room may have shrunk since it was told. But it was never more than the limits.
func (q *Quota) allows(id ids.Strand, bytes int64) bool {
	held, room, grace := q.shares[id], q.room(id), q.grace()
	if held.curbed {
		room = max(room, min(cmp.Or(q.Bytes, math.MaxInt64), cmp.Or(q.BytesEach, math.MaxInt64)))
	} else {
		grace = max(grace-q.debt(id), 0)
	}
	return bytes-grace <= max(room, held.bytes)
}

// Takes reports whether a strand may take commits that bring it to a size. If not, it is [Quota.Over] until it takes others.
func (q *Quota) Takes(id ids.Strand, bytes int64) bool {
	if q == nil {
		return true
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	held, known := q.shares[id]
	if !known {
		return true
	}
	if held.refused = 0; !q.allows(id, bytes) {
		held.refused = bytes
	}
	q.shares[id] = held
	return held.refused == 0 && !q.overdrawn(id)
}

// Release gives a strand's room back.
func (q *Quota) Release(id ids.Strand) {
	if q == nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	q.release(id)
}
