package replica

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
)

var errDamaged = errors.New("the replica is damaged")

// prepared is a batch whose pages the local sequencer has already built.
type prepared struct {
	before, after pages.Checksum
	changes       pages.Changes
	owners        engine.Owners
}

// Prepare spares the leader from decoding its own batch. Batches must be prepared in the order they are proposed.
func (r *Replica) Prepare(before, after pages.Checksum, changes pages.Changes, owners engine.Owners) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.prepared = append(r.prepared, prepared{before, after, changes, owners})
}

func (r *Replica) takePrepared(b *wire.Batch) (prepared, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.prepared) == 0 {
		return prepared{}, false
	}
	p := r.prepared[0]
	if uint64(p.before) != b.GetBefore() || uint64(p.after) != b.GetAfter() {
		r.prepared = nil // another leader's batch has taken their place
		return prepared{}, false
	}
	r.prepared[0], r.prepared = prepared{}, r.prepared[1:]
	return p, true
}

// Apply advances through committed entries that are already in the log. It keeps those before a failure.
func (r *Replica) Apply(entries []*raftpb.Entry) error {
	if err := r.readyToApply(); err != nil {
		return err
	}
	return r.Damage(r.applyAll(entries, r.sync))
}

func (r *Replica) readyToApply() error {
	if err := r.CatchUp(); err != nil {
		return err
	}
	if r.State().Damaged {
		return errDamaged
	}
	if r.State().Diverged {
		return errDiverged
	}
	return nil
}

func (r *Replica) applyAll(entries []*raftpb.Entry, secureUpTo func(index uint64) error) error {
	r.touch()
	defer r.advanced.Broadcast()
	// One sync serves them all, and they may hold hundreds of joins.
	secure := sync.OnceValue(func() error { return secureUpTo(entries[len(entries)-1].GetIndex()) })
	for rest := entries; len(rest) > 0; {
		r.saveIfCrowded()
		applied, err := r.applyStep(rest, secure)
		if err != nil {
			return fmt.Errorf("apply entry %d: %w", rest[applied].GetIndex(), err)
		}
		rest = rest[applied:]
	}
	r.noteApplied()
	return nil
}

// noteApplied tells the disk what has built up, and starts a checkpoint if one is due.
func (r *Replica) noteApplied() {
	r.noteUnsaved()
	if (r.checkpointDue() && !r.failed.Load()) || r.DiskFull() {
		r.upkeep.Kick()
	}
}

// maxStepPages bounds what one step holds before readers and checkpoints can see it.
const maxStepPages = 4096

// step is a run of entries that becomes visible at once. The states between them are never built, and a page that
// several of them change is allocated only twice.
type step struct {
	pages.Overlay
	state  State
	points []point // after each entry
	// tables are those that commits have changed, and named also those that a later batch may refer back to.
	tables, named []string
	// owners follows only the tables for all of whose changes it has the rows.
	owners engine.Owners
	// borrowed says that the pages are the sequencer's too, so that they can't be used again.
	borrowed bool
	// saved lists the pages that have gone straight to the disk, and so are not among the changes.
	saved []uint32
}

func (r *Replica) stepFrom(state *State, head *store.Snapshot) step {
	return step{Overlay: pages.Overlay{Base: beforeChange{Snapshot{state, head, r}}, Changes: pages.Changes{Count: head.Count()}}, state: *state}
}

// applyStep applies as many of the first entries as go together, and returns how many. It keeps those before a failure.
func (r *Replica) applyStep(entries []*raftpb.Entry, secure func() error) (applied int, err error) {
	prev, head := r.State(), r.pages.Head()
	defer head.Release()
	s := r.stepFrom(prev, head)
	reshaped := false
	for ; applied < len(entries) && !reshaped && !s.borrowed && len(s.Changes.Pages) < maxStepPages; applied++ {
		var next effect
		if next, err = r.effectOf(&s, entries[applied], maxLightPages); errors.Is(err, pages.ErrHeavy) {
			if err = nil; applied > 0 {
				break // it is a step of its own
			}
			r.Waiting()
			if r.saveHeavy(&s, next, entries[0]) {
				return 1, nil
			}
			if err = r.checkMemory(&s, entries[0]); err == nil {
				next, err = r.effectOf(&s, entries[0], pages.MaxChanged)
			}
		}
		if err != nil {
			break
		}
		// A restart must not forget a removal that this device has acted on.
		if next.state.Roster != prev.Roster || next.state.Config != prev.Config {
			if err = secure(); err != nil {
				break
			}
			reshaped = true
		}
		s.add(next)
	}
	if applied == 0 {
		return 0, err
	}
	if s.Changes.Pages[0] != nil {
		r.noteFreePages(&s.Overlay)
	}
	if s.Count() > head.Count() {
		r.Quota.Grew(r.Strand, int64(s.Count())*pages.Size)
	}
	r.announceDivergence(r.publish(&s, func() { r.pages.Advance(s.state.Mark, s.Changes) }))
	if reshaped {
		r.Changed()
	}
	return applied, err
}

// effect is what one entry does.
type effect struct {
	state         State
	changes       pages.Changes
	tables, named []string
	borrowed      bool
	owners        engine.Owners
}

func (s *step) add(e effect) {
	s.state, s.points, s.borrowed = e.state, append(s.points, point{e.state.Index, e.state.Checksum}), e.borrowed
	for _, table := range e.tables {
		if !slices.Contains(e.owners.Followed, table) {
			s.owners.Followed = slices.DeleteFunc(s.owners.Followed, func(t string) bool { return t == table })
		} else if !slices.Contains(s.tables, table) {
			s.owners.Followed = append(s.owners.Followed, table)
		}
	}
	s.owners.Rows = append(s.owners.Rows, e.owners.Rows...)
	s.tables, s.named = union(s.tables, e.tables), union(s.named, e.named)
	if len(s.Changes.Pages) == 0 {
		s.Changes = e.changes
	} else {
		s.Changes.Absorb(e.changes)
	}
}

func union(names, more []string) []string {
	for _, name := range more {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
	}
	return names
}

// effectOf fails with [pages.ErrHeavy] rather than decode more than maxPages.
func (r *Replica) effectOf(s *step, e *raftpb.Entry, maxPages int) (next effect, err error) {
	batch, err := batchOf(e)
	if err != nil {
		return next, damage(err)
	}
	if !follows(e, batch, s.state.Index) {
		return next, damage(fmt.Errorf("it doesn't follow entry %d", s.state.Index))
	}
	next = effect{state: s.state, changes: pages.Changes{Count: s.Count()}}
	next.state.Index, next.state.Term = e.GetIndex(), e.GetTerm()
	switch {
	case e.GetType() == raftpb.EntryConfChange:
		err = damage(changeSeats(&next.state, e.GetData()))
	case batch != nil:
		err = r.applyBatch(&next, &s.Overlay, batch, maxPages)
	}
	return next, err
}

// batchOf returns nil for an entry that has no batch.
func batchOf(e *raftpb.Entry) (*wire.Batch, error) {
	if e.GetType() == raftpb.EntryConfChange || len(e.GetData()) == 0 {
		return nil, nil //nolint:nilnil // most callers treat it as an empty one
	}
	return wire.BatchOf(e.GetData())
}

// follows reports whether an entry, with its batch if it has one, comes straight after an index or leaps from there.
func follows(e *raftpb.Entry, batch *wire.Batch, index uint64) bool {
	return cmp.Or(batch.GetLeapsFrom(), e.GetIndex()-1) == index && e.GetIndex() > index
}

func (r *Replica) applyBatch(next *effect, before pages.Source, batch *wire.Batch, maxPages int) (err error) {
	if batch.GetBefore() != uint64(next.state.Checksum) {
		return nil // every replica skips a batch that was built on other pages
	}
	own, borrowed := r.takePrepared(batch)
	if next.changes, next.owners, next.borrowed = own.changes, own.owners, borrowed; !borrowed {
		if next.changes, err = decodeBatch(before, batch, maxPages); err != nil {
			return err
		}
	}
	r.countBatch(next, batch)
	if batch.GetRosterChanged() {
		return r.loadRoster(&next.state, pages.Overlay{Base: before, Changes: next.changes}, batch.GetRosterIds())
	}
	return nil
}

// countBatch adds what a batch says of itself.
func (r *Replica) countBatch(next *effect, batch *wire.Batch) {
	next.state.Checksum = pages.Checksum(batch.GetAfter())
	next.state.Position += batch.GetCommits()
	if len(batch.GetTables()) > 0 {
		r.tables = batch.GetTables()
	}
	if next.named = r.tables; batch.GetCommits() > 0 {
		next.tables = r.tables
	}
}

// decodeBatch returns what a batch does to the pages that it was built on.
func decodeBatch(before pages.Source, batch *wire.Batch, maxPages int) (pages.Changes, error) {
	delta, err := pages.Open(before, batch.GetDelta())
	if err != nil {
		return pages.Changes{}, judgeDecoding(batch, 0, err)
	} else if len(delta.Numbers) > maxPages {
		return pages.Changes{}, pages.ErrHeavy
	}
	changes, sum, err := delta.Changes(pages.Checksum(batch.GetBefore()))
	return changes, judgeDecoding(batch, sum, err)
}

func judgeDecoding(batch *wire.Batch, sum pages.Checksum, err error) error {
	if err == nil && uint64(sum) != batch.GetAfter() {
		return damage(errors.New("the pages differ from the leader's"))
	} else if errors.Is(err, pages.ErrBadDelta) {
		return damage(err)
	}
	return err
}

func changeSeats(next *State, data []byte) error {
	change, detail := new(raftpb.ConfChange), new(wire.SeatChange)
	if err := proto.Unmarshal(data, change); err != nil {
		return err
	}
	if err := wire.Unmarshal(change.GetContext(), detail); err != nil {
		return err
	}
	config := &wire.Config{Councils: next.Config.GetCouncils(), Departed: next.Config.GetDeparted()}
	for _, seat := range next.Config.GetSeats() {
		if seat.GetId() != change.GetNodeId() {
			config.Seats = append(config.Seats, seat)
		}
	}
	if change.GetType() != raftpb.ConfChangeRemoveNode {
		voting := change.GetType() == raftpb.ConfChangeAddNode
		config.Seats = append(config.Seats, &wire.Seat{Id: change.GetNodeId(), Device: detail.GetDevice(), Voting: voting})
	} else if next.Roster.Level >= level.Strict { // the seat's holder must agree that it is spent, which an older program wouldn't
		config.Departed = config.DepartedWith(change.GetNodeId())
	}
	if detail.GetCouncil() != nil {
		config.Councils = append(slices.Clip(config.GetCouncils()), detail.GetCouncil())
	}
	next.Config, next.Meta = config, wire.Marshal(config)
	return nil
}

// publish makes a step's state the replica's, as advance does its pages. It returns an error if that shows the replica to have diverged.
func (r *Replica) publish(s *step, advance func()) (divergence error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.lockedPublish(s, advance)
}

func (r *Replica) lockedPublish(s *step, advance func()) (divergence error) {
	next, prev := new(s.state), r.State()
	// Either may have been found while the entries were being applied.
	next.Damaged, next.Diverged = prev.Damaged, prev.Diverged
	for _, t := range r.trails {
		t.note(s)
	}
	for _, p := range s.points {
		if err := r.record(p); err != nil && !next.Diverged {
			divergence, next.Diverged = err, true
			next.lineage.abandoned.Store(true)
		}
	}
	advance()
	r.news.Load().noteStep(s, next.Roster != prev.Roster)
	r.state.Store(next)
	if len(s.tables) > 0 || next.Position != prev.Position {
		for w := range r.watchers {
			w.note(s.tables)
		}
	}
	return divergence
}

// HandOver is an entry that gives a seat its vote or takes it away, and the voters after it.
type HandOver struct {
	Index, Seat uint64
	Voters      *wire.Council
}

// HandOversAfter returns those that the log holds beyond a state of the replica.
func (r *Replica) HandOversAfter(state *State) (pending []HandOver, err error) {
	err = r.log.Scan(state.Index+1, r.log.State().GetLastIndex()+1, func(e *raftpb.Entry) bool {
		if next := *state; e.GetType() == raftpb.EntryConfChange && changeSeats(&next, e.GetData()) == nil && next.Council() != state.Council() {
			change := new(raftpb.ConfChange)
			_ = proto.Unmarshal(e.GetData(), change) // as changeSeats has just done
			pending = append(pending, HandOver{e.GetIndex(), change.GetNodeId(), next.Council()})
		}
		return true
	})
	return pending, err
}

// ApplyLog applies the stored entries up to last, which the caller knows to be committed.
func (r *Replica) ApplyLog(last uint64) error {
	for r.State().Index < last {
		entries, err := r.log.toApply(r.State().Index, last)
		if err == nil {
			err = r.Apply(entries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
