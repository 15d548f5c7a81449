package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// An index alone doesn't say which commits a replica holds: a recovery, or voters whose disks were rolled back, can give
// one index a second meaning. So whoever names an index also names the checksum of the pages there, and the replica
// compares that with its own. One that differs has diverged. It answers nothing until its pages have been replaced.

const (
	// maxRecent is how many of its latest states a replica can name. It covers seconds of the busiest strand.
	maxRecent = 2048
	// maxExpected bounds the states that a replica has been told of and has yet to reach. Histories that have parted
	// never meet again, so the first few are as telling as all.
	maxExpected = 64
)

var errDiverged = errors.New("the replica has diverged")

// point is the state at one index.
type point struct {
	index    uint64
	checksum pages.Checksum
}

// lineage is shared by all the states that follow from one set of installed pages.
type lineage struct {
	id        uint64
	abandoned atomic.Bool
}

func newLineage() *lineage { return &lineage{id: ids.Nonce()} }

// History names the recovery that the state descends from. See [council.History].
func (s *State) History() uint64 { return council.History(s.Council()) }

// Mendable reports whether the state is out of service only for damage, and was once whole.
func (s *State) Mendable() bool { return s.Damaged && !s.Diverged && s.Roster != nil }

// Point returns the state's place in its history.
func (s *State) Point() council.Point {
	return council.Point{Index: s.Index, Term: s.Term, Position: s.Position}
}

// AtLastCommit returns the state with the point that it had before any last entries that a recovery may do without:
// those that committed nothing, such as an election's, or only seats, which it replaces. A key's outcome counts as a commit, since
// a withdrawn write would otherwise run. It goes back only as far as the log
// shows, and only its [State.Point] is of that time. The recovery may be nil.
//
// An entry of an earlier term is in the recovery only if the leader of the recovery's term had it. A log that passes over that
// term doesn't show so, since the entry may have been committed afterwards (figure 8 of Raft's paper). So it stops there.
func (r *Replica) AtLastCommit(recovery *wire.Council) *State {
	s := *r.State()
	return r.backTo(s, recovery, endsOrCommits(s.Roster == nil || s.Roster.Level < level.Strict))
}

// endsOrCommits returns a test for batches, from the newest back. A leader below level 3 doesn't say that it has ended a key,
// so any of its changes may have. The level rose in a batch that changed the roster without a commit.
func endsOrCommits(mayBeOld bool) func(*wire.Batch) bool {
	return func(b *wire.Batch) bool {
		mayEndKeys := b.GetEndsKeys() || mayBeOld && !b.GetRosterChanged() && b.GetCommits() == 0 && b.GetBefore() != b.GetAfter()
		mayBeOld = mayBeOld || b.GetRosterChanged() && b.GetCommits() == 0
		return hasCommits(b) || mayEndKeys
	}
}

// AtLastStored is AtLastCommit for all that the log holds, since a leader acknowledges an entry before its followers hear of that.
// It passes over the outcomes of keys, which no copy of the rows would keep. The position is not that of the point.
func (r *Replica) AtLastStored(recovery *wire.Council) *State {
	s := *r.State()
	if end := r.log.State(); end.GetLastIndex() > s.Index {
		s.Index, s.Term = end.GetLastIndex(), end.GetLastTerm()
	}
	last := r.backTo(s, recovery, hasCommits)
	last.Position = s.Position
	return last
}

func hasCommits(b *wire.Batch) bool { return b.GetCommits() > b.GetSeats() }

func (r *Replica) backTo(s State, recovery *wire.Council, matters func(*wire.Batch) bool) *State {
	adopted := recovery.GetAdoptedTerm()
	for range maxRecent {
		entries, err := r.log.Entries(s.Index, s.Index+1, 0)
		if err != nil || len(entries) == 0 || entries[0].GetTerm() != s.Term {
			break
		}
		batch, unreadable := batchOf(entries[0])
		term, err := r.log.Term(s.Index - 1)
		passesOver := term < adopted && adopted < s.Term
		if unreadable != nil || err != nil || matters(batch) || passesOver {
			break
		}
		s.Index, s.Term, s.Position = s.Index-1, term, s.Position-batch.GetCommits()
	}
	return &s
}

// Covers reports whether the state holds every commit up to an index that the strand's voters have named.
func (s *State) Covers(index uint64) bool {
	return s.Index >= index && !s.Abandoned()
}

// Abandoned reports whether the replica has diverged since it was in this state, whose index then proves nothing.
func (s *State) Abandoned() bool { return s.lineage != nil && s.lineage.abandoned.Load() }

// ChecksumAt returns the checksum of the pages at an index, if that is a recent one.
func (r *Replica) ChecksumAt(index uint64) (sum pages.Checksum, known bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.checksumAt(index)
}

func (r *Replica) checksumAt(index uint64) (sum pages.Checksum, known bool) {
	if i, found := find(r.recent, index); found {
		return r.recent[i].checksum, true
	}
	return 0, false
}

func find(points []point, index uint64) (int, bool) {
	return slices.BinarySearchFunc(points, index, func(p point, index uint64) int { return cmp.Compare(p.index, index) })
}

// Expect takes a voter's word for the checksum at a committed index. If the replica has another there, now or when it
// gets there, it diverges. Expect reports false if the replica passed that index too long ago to tell.
func (r *Replica) Expect(index uint64, sum pages.Checksum) bool {
	var own pages.Checksum
	var known, ahead, isRecent bool
	var err error
	task.Locked(&r.mu, func() {
		own, known = r.checksumAt(index)
		ahead = index > r.State().Index
		if ahead && len(r.expected) < maxExpected {
			if i, found := find(r.expected, index); !found {
				r.expected = slices.Insert(r.expected, i, point{index, sum})
			}
		}
		// A leap over the index shows as much as its checksum would: it fits only the pages that it was made from.
		isRecent = len(r.recent) > 0 && index >= r.recent[0].index
		if known && own != sum {
			err = r.markDiverged(errOtherChecksum(index))
		}
	})
	r.announceDivergence(err)
	return isRecent || ahead
}

func errOtherChecksum(index uint64) error {
	return fmt.Errorf("its pages at entry %d are not the storage members'", index)
}

// ExpectAtLeast takes a read index that was asked for when the replica was in the given state. It covers all that was
// committed by then, so a replica that was further on holds commits that the voters lack.
func (r *Replica) ExpectAtLeast(before *State, index uint64) {
	var err error
	task.Locked(&r.mu, func() {
		if index < before.Index && before.lineage == r.State().lineage {
			err = r.markDiverged(fmt.Errorf("it has entry %d, and the storage members only %d", before.Index, index))
		}
	})
	r.announceDivergence(err)
}

// record notes a state that is being published, and returns an error if that shows the replica to have diverged.
// The caller holds r.mu.
func (r *Replica) record(next point) error {
	if len(r.recent) >= 2*maxRecent {
		r.recent = append(r.recent[:0], r.recent[maxRecent:]...)
	}
	r.recent = append(r.recent, next)
	for len(r.expected) > 0 && r.expected[0].index <= next.index {
		p := r.expected[0]
		if p.index == next.index && p.checksum != next.checksum {
			return errOtherChecksum(p.index)
		}
		r.expected = r.expected[1:]
	}
	return nil
}

// forgetRecent keeps only the head's checksum, for a replica that has gone idle.
func (r *Replica) forgetRecent() {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.recent = slices.Clone(r.recent[max(len(r.recent)-1, 0):])
}

// Diverge takes the replica out of service, because it holds commits that the strand lacks. It doesn't block.
func (r *Replica) Diverge(cause error) {
	task.Locked(&r.mu, func() { cause = r.markDiverged(cause) })
	r.announceDivergence(cause)
}

// markDiverged returns cause, unless that is no news. The caller holds r.mu.
func (r *Replica) markDiverged(cause error) error {
	next := *r.State()
	if next.Diverged || next.lineage == nil {
		return nil
	}
	next.Diverged = true
	next.lineage.abandoned.Store(true)
	r.state.Store(&next)
	return cause
}

func (r *Replica) announceDivergence(cause error) {
	if cause != nil {
		r.Logger.Warn("this device holds commits that the strand lacks; it will keep a copy of them, and copy the strand afresh", "cause", cause)
		r.advanced.Broadcast()
		r.secured.Broadcast()
		r.Changed()
	}
}

// SaveDivergence makes sure that a replica which has diverged stays out of service after a restart.
func (r *Replica) SaveDivergence() error {
	if !r.State().Diverged || r.log.State().GetDivergence() != wire.LogState_NONE {
		return nil
	}
	return r.log.setDivergence(wire.LogState_FOUND)
}

// MustAbandon reports whether the replica has diverged, and takes no new pages until [Replica.Abandon] has been called.
func (r *Replica) MustAbandon() bool {
	return r.State().Diverged && r.log.State().GetDivergence() != wire.LogState_KEPT
}

// HasAbandoned reports whether the pages are of a history that has been saved and given up. They only spare a copy some work.
func (r *Replica) HasAbandoned() bool {
	return r.log.State().GetDivergence() == wire.LogState_KEPT && r.log.Unsynced() == 0
}

// Abandon gives up the history of a replica that has diverged. It first calls keep with the state after the whole log, unless
// that has been done. Some of its pages may be damaged. They all stay on disk, since most of them needn't be fetched again.
func (r *Replica) Abandon(keep func(*Draft) error) error {
	if !r.MustAbandon() {
		return nil
	}
	if err := r.SaveDivergence(); err != nil {
		return err
	}
	last, err := r.headIf((*State).whole)
	if state := r.State(); err != nil && state.Damaged && state.Roster != nil {
		last, err = Snapshot{state, r.pages.Head(), r}, nil
	}
	if err == nil {
		if used := r.UsedBytes(); r.pages.RoomToStage(used) < used {
			r.pages.GiveBackStaged() // those can be fetched again
		}
		err = r.keepStored(draftOf(last), keep)
	} else if errors.Is(err, ErrCopying) { // there are no pages to keep. A failure to decode postponed entries may pass
		err = nil
	}
	if err != nil {
		return err
	}
	return r.log.setDivergence(wire.LogState_KEPT)
}

// keepStored gives keep as much of the log as can ever be read, and releases the draft.
func (r *Replica) keepStored(draft *Draft, keep func(*Draft) error) error {
	defer draft.Release()
	if err := draft.AddStored(); store.MayPass(err) || errors.Is(err, failure.DiskFull) {
		return err
	} else if err != nil {
		r.Logger.Warn("the last entries of the log can't be saved", "error", err)
	}
	return keep(draft)
}

// Replaced continues from pages that have just been installed.
func (r *Replica) Replaced() error {
	if r.MustAbandon() {
		return errDiverged // it was found during the copy, and the log still belongs to the old pages
	}
	err := r.adoptPages()
	if err != nil {
		r.withdraw(err) // its state describes the old pages, and nothing may be applied to the new ones under it
	}
	if r.pages.Allocated() > r.UsedBytes()+minLogBytes {
		r.touch() // so that the upkeep gives the old pages' disk back, even if nothing uses the new ones
	}
	if used := r.UsedBytes(); r.pages.RoomToStage(used) < store.LogCost(used) {
		r.pages.Shrink() // another strand may be waiting its turn for that
	}
	return err
}

func (r *Replica) adoptPages() error {
	if r.log.State().GetDivergence() != wire.LogState_NONE {
		head := r.pages.Head()
		defer head.Release()
		if err := r.log.startOver(head.Mark().Index, head.Mark().Term); err != nil {
			return err
		}
	}
	return r.reload()
}
