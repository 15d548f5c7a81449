package replica

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/pages"
	"github.com/strandline/strandline/internal/wire"
)

var errDamaged = errors.New("the replica is damaged")

// prepared is a batch whose pages the local sequencer has already built.
type prepared struct {
	before, after pages.Checksum
	changes       pages.Changes
}

// Prepare spares the leader from decoding its own batch. Batches must be prepared in the order they are proposed.
func (r *Replica) Prepare(before, after pages.Checksum, changes pages.Changes) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.prepared = append(r.prepared, prepared{before, after, changes})
}

func (r *Replica) takePrepared(b *wire.Batch) (pages.Changes, bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(r.prepared) == 0 {
		return pages.Changes{}, false
	}
	p := r.prepared[0]
	if uint64(p.before) != b.GetBefore() || uint64(p.after) != b.GetAfter() {
		r.prepared = nil // another leader's batch has taken their place
		return pages.Changes{}, false
	}
	r.prepared[0], r.prepared = prepared{}, r.prepared[1:]
	return p.changes, true
}

// Apply advances through committed entries that are already in the log. If it fails, the replica is damaged.
func (r *Replica) Apply(entries []*raftpb.Entry) error {
	if r.State().Damaged {
		return errDamaged
	}
	if r.State().Diverged {
		return errDiverged
	}
	if err := r.applyAll(entries); err != nil {
		return r.Damage(err)
	}
	return nil
}

func (r *Replica) applyAll(entries []*raftpb.Entry) error {
	r.touch()
	defer r.advanced.Broadcast()
	// One sync serves the whole run, which may hold hundreds of joins.
	secure := sync.OnceValue(func() error { return r.sync(entries[len(entries)-1].GetIndex()) })
	for _, e := range entries {
		if err := r.apply(e, secure); err != nil {
			return fmt.Errorf("apply entry %d: %w", e.GetIndex(), err)
		}
	}
	if r.checkpointDue() {
		r.upkeep.Kick()
	}
	return nil
}

func (r *Replica) apply(e *raftpb.Entry, secure func() error) error {
	prev, head := r.State(), r.pages.Head()
	defer head.Release()
	if e.GetIndex() != prev.Index+1 {
		return fmt.Errorf("it doesn't follow entry %d", prev.Index)
	}
	next := *prev
	next.Index, next.Term = e.GetIndex(), e.GetTerm()
	changes := pages.Changes{Count: head.Count()}
	var tables []string
	var err error
	switch {
	case e.GetType() == raftpb.EntryConfChange:
		err = changeSeats(&next, e.GetData())
	case len(e.GetData()) > 0:
		changes, tables, err = r.applyBatch(&next, head, e.GetData())
	}
	if err != nil {
		return err
	}
	reshaped := next.Roster != prev.Roster || next.Config != prev.Config
	if reshaped {
		// A restart must not forget a removal that this device has acted on.
		if err := secure(); err != nil {
			return err
		}
	}
	if changes.Count > head.Count() {
		r.Quota.Grew(r.Strand, int64(changes.Count)*pages.Size)
	}
	r.announceDivergence(r.publish(&next, changes, tables))
	if reshaped {
		r.Changed()
	}
	return nil
}

func (r *Replica) applyBatch(next *State, head pages.Source, data []byte) (changes pages.Changes, tables []string, err error) {
	batch, err := wire.BatchOf(data)
	if err != nil {
		return changes, nil, err
	}
	if batch.GetBefore() != uint64(next.Checksum) {
		return pages.Changes{Count: head.Count()}, nil, nil
	}
	changes, ok := r.takePrepared(batch)
	if !ok {
		if changes, err = decodeBatch(head, batch); err != nil {
			return changes, nil, err
		}
	}
	next.Checksum = pages.Checksum(batch.GetAfter())
	next.Position += batch.GetCommits()
	if len(batch.GetTables()) > 0 {
		r.tables = batch.GetTables()
	}
	if batch.GetCommits() > 0 {
		tables = r.tables
	}
	if batch.GetRosterChanged() {
		err = r.loadRoster(next, pages.Overlay{Base: head, Changes: changes}, batch.GetRosterIds())
	}
	return changes, tables, err
}

// decodeBatch returns what a batch does to the pages that it was built on.
func decodeBatch(before pages.Source, batch *wire.Batch) (pages.Changes, error) {
	changes, sum, err := pages.Decode(before, pages.Checksum(batch.GetBefore()), batch.GetDelta())
	if err == nil && uint64(sum) != batch.GetAfter() {
		err = errors.New("the pages differ from the leader's")
	}
	return changes, err
}

func changeSeats(next *State, data []byte) error {
	change, detail := new(raftpb.ConfChange), new(wire.SeatChange)
	if err := proto.Unmarshal(data, change); err != nil {
		return err
	}
	if err := wire.Unmarshal(change.GetContext(), detail); err != nil {
		return err
	}
	config := &wire.Config{Councils: next.Config.GetCouncils()}
	for _, seat := range next.Config.GetSeats() {
		if seat.GetId() != change.GetNodeId() {
			config.Seats = append(config.Seats, seat)
		}
	}
	if change.GetType() != raftpb.ConfChangeRemoveNode {
		voting := change.GetType() == raftpb.ConfChangeAddNode
		config.Seats = append(config.Seats, &wire.Seat{Id: change.GetNodeId(), Device: detail.GetDevice(), Voting: voting})
	}
	if detail.GetCouncil() != nil {
		config.Councils = append(slices.Clip(config.GetCouncils()), detail.GetCouncil())
	}
	next.Config, next.Meta = config, wire.Marshal(config)
	return nil
}

// publish makes next the state, and advances the pages. It returns an error if that shows the replica to have diverged.
func (r *Replica) publish(next *State, changes pages.Changes, tables []string) (divergence error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	// Either may have been found while the entry was being applied.
	next.Damaged, next.Diverged = r.State().Damaged, r.State().Diverged
	if err := r.record(next); err != nil && !next.Diverged {
		divergence, next.Diverged = err, true
		next.lineage.abandoned.Store(true)
	}
	r.pages.Advance(next.Mark, changes)
	r.state.Store(next)
	if len(tables) > 0 {
		for w := range r.watchers {
			w.note(tables)
		}
	}
	return divergence
}

// NextHandOver returns the index of the first stored entry that changes the voters and is not yet applied, or 0.
func (r *Replica) NextHandOver() (index uint64) {
	state := r.State()
	_ = r.log.scan(state.Index+1, r.log.State().GetLastIndex()+1, func(e *raftpb.Entry) bool { // unreadable counts as none
		if next := *state; e.GetType() == raftpb.EntryConfChange && changeSeats(&next, e.GetData()) == nil && next.Council() != state.Council() {
			index = e.GetIndex()
		}
		return index == 0
	})
	return index
}

// ApplyLog applies the stored entries up to last, which the caller knows to be committed.
func (r *Replica) ApplyLog(last uint64) error {
	for r.State().Index < last {
		entries, err := r.log.Entries(r.State().Index+1, last+1, tailBytes)
		if err == nil {
			err = r.Apply(entries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
