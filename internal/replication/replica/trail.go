package replica

import (
	"maps"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
)

// A device that isn't looking needs the latest state, and none of those before it. A leap is one entry that stands for
// a run of them: its batch is the difference between the run's two ends, so a page that each entry changes is sent,
// stored and decoded once. It has the last one's index and term, and never spans a change of members or voters.

// maxLeapPages bounds the work of making a leap. A run that changes more gains little from merging.
const maxLeapPages = pages.MaxDense

// minBulkBytes is more than the entries that change a few pages again and again add up to.
const minBulkBytes = 1 << 20

// Trail collects what changes after one state, for a leap from there. Close it.
type Trail struct {
	from Snapshot
	// logBytes is the size of the log at the start.
	logBytes uint64
	// These are guarded by the replica's lock.
	pages  map[uint32]struct{}
	tables map[string]struct{}
}

// Trail starts a trail at an index. It returns nil if the replica is no longer there.
func (r *Replica) Trail(index uint64) *Trail {
	if r.State().Index != index || r.lockCaughtUp() != nil {
		return nil
	}
	defer r.mu.Unlock()
	head, err := r.lockedHead((*State).Usable)
	if err != nil {
		return nil
	}
	if head.Index != index {
		head.Release()
		return nil
	}
	return r.startTrail(head)
}

// startTrail takes over a snapshot of the head. The caller holds r.mu.
func (r *Replica) startTrail(head Snapshot) *Trail {
	head.Park()
	t := &Trail{from: head, logBytes: r.log.State().GetBytes(), pages: map[uint32]struct{}{}, tables: map[string]struct{}{}}
	r.trails = append(r.trails, t)
	return t
}

func (t *Trail) note(s *step) {
	if len(t.pages) > maxLeapPages {
		return
	}
	for n := range s.Changes.Pages {
		t.pages[n] = struct{}{}
	}
	for _, n := range s.saved {
		t.pages[n] = struct{}{}
	}
	for _, table := range s.named {
		t.tables[table] = struct{}{}
	}
}

// Close lets go of the state at which the trail began.
func (t *Trail) Close() {
	r := t.from.replica
	r.mu.Lock()
	defer r.mu.Unlock()
	r.trails = slices.DeleteFunc(r.trails, func(other *Trail) bool { return other == t })
	t.from.ReleaseParked()
}

// Leap returns an entry that leads from the trail's start to the replica's head, and a new trail that starts there.
// It returns nil for both if the entries in between can't be merged, or if the members are not those of known.
// Programs below level 4 can't read a dense one.
func (t *Trail) Leap(known *State, dense bool) (*raftpb.Entry, *Trail) {
	r, from := t.from.replica, t.from
	r.mu.Lock()
	unlock := sync.OnceFunc(r.mu.Unlock)
	defer unlock()
	head, err := r.lockedHead((*State).Usable)
	if err != nil {
		return nil, nil
	}
	defer head.Retain().Release() // both are parked by their trails
	defer from.Retain().Release()
	numbers, tables, next := slices.Collect(maps.Keys(t.pages)), slices.Sorted(maps.Keys(t.tables)), r.startTrail(head)
	unlock()
	sameShape := head.lineage == from.lineage && head.Roster == from.Roster && head.Config == from.Config && head.Roster == known.Roster
	// Entries that are mostly new bytes, as a large write's are, would only be merged into one that is as large as all.
	isBulk := next.logBytes > t.logBytes+max(uint64(len(numbers))*pages.Size/2, minBulkBytes)
	if sameShape && len(numbers) <= maxLeapPages && !isBulk {
		// Nor is a leap of use that is larger than its entries, as it is if they copy from a parcel.
		if delta, ok := difference(from, head, numbers, dense); ok && uint64(len(delta))+t.logBytes <= next.logBytes+minBulkBytes/16 {
			batch := &wire.Batch{
				Before: uint64(from.Checksum), After: uint64(head.Checksum), Commits: head.Position - from.Position,
				Delta: delta, Tables: tables, LeapsFrom: from.Index,
			}
			return &raftpb.Entry{Index: &head.Index, Term: &head.Term, Data: wire.MarshalEntry(batch, nil)}, next
		}
	}
	next.Close()
	return nil, nil
}

// difference encodes the listed pages. It fails if either snapshot has expired.
func difference(from, to Snapshot, numbers []uint32, dense bool) (delta []byte, ok bool) {
	changes := pages.Changes{Count: to.Count(), Pages: make(map[uint32]*pages.Page, len(numbers))}
	for _, n := range numbers {
		if n >= to.Count() {
			continue
		}
		if changes.Pages[n] = pages.Borrow(to, n); changes.Pages[n] == nil {
			changes.Pages[n] = new(pages.Page)
			if to.Read(n, changes.Pages[n]) != nil {
				return nil, false
			}
		}
	}
	encode := new(pages.Encoder).Encode
	if dense {
		encode = new(pages.Encoder).EncodeDense
	}
	delta, sum, err := encode(from, from.Checksum, changes)
	return delta, err == nil && sum == to.Checksum
}
