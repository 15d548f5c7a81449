package replica

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Draft is the replica, continued by entries that are not known to be committed. Nobody else sees it,
// so a recovery that fails leaves no trace of them. It is a [pages.Source].
type Draft struct {
	pages.Overlay
	Index, Term, Position uint64
	Config                *wire.Config
	Checksum              pages.Checksum

	head Snapshot
	// spills hold the pages that memory can't, each on top of the one before.
	spills []*dbfile.Spill
}

// Draft starts from the newest snapshot, even of a replica that has diverged. The caller must Release it.
func (r *Replica) Draft() (*Draft, error) {
	r.touch()
	head, err := r.headIf((*State).whole)
	if err != nil {
		return nil, err
	}
	return draftOf(head), nil
}

func draftOf(head Snapshot) *Draft { return newDraft(head, head) }

func newDraft(src pages.Source, head Snapshot) *Draft {
	return &Draft{
		Overlay: pages.Overlay{Base: src, Changes: pages.Changes{Count: src.Count(), Pages: map[uint32]*pages.Page{}}},
		Index:   head.Index, Term: head.Term, Position: head.Position, Config: head.Config, Checksum: head.Checksum, head: head,
	}
}

// DraftOn starts from pages that are not the replica's, such as a backup's. The caller must Release it.
func (r *Replica) DraftOn(src pages.Source, s *State) *Draft {
	return newDraft(src, Snapshot{State: s, replica: r})
}

// Release frees the snapshot beneath the draft.
func (d *Draft) Release() {
	for _, s := range d.spills {
		_ = s.Close() // a file that stays is deleted at the next start
	}
	if d.head.Snapshot != nil {
		d.head.Release()
	}
}

// Add takes the next entry.
func (d *Draft) Add(e *raftpb.Entry) error {
	batch, err := batchOf(e)
	switch {
	case err != nil:
		return err
	case !follows(e, batch, d.Index):
		return fmt.Errorf("entry %d doesn't follow entry %d", e.GetIndex(), d.Index)
	case e.GetType() == raftpb.EntryConfChange:
		next := State{Config: d.Config, Roster: d.head.Roster} // for its level, which decides only what a recovery then drops
		err = changeSeats(&next, e.GetData())
		d.Config = next.Config
	case batch != nil:
		err = d.addBatch(batch)
	}
	d.Index, d.Term = e.GetIndex(), e.GetTerm()
	return err
}

func (d *Draft) addBatch(batch *wire.Batch) error {
	if batch.GetBefore() != uint64(d.Checksum) {
		return nil // every replica skips a batch that was built on other pages
	}
	changes, err := decodeBatch(d, batch, d.memoryPages())
	if errors.Is(err, pages.ErrHeavy) {
		changes.Count, err = d.spillBatch(batch)
	}
	if err != nil {
		return err
	}
	for n := changes.Count; n < d.Count(); n++ {
		d.Changes.Pages[n] = pages.Blank // or the snapshot's would show through if the file grew again
	}
	maps.Copy(d.Changes.Pages, changes.Pages)
	d.Changes.Count, d.Checksum = changes.Count, pages.Checksum(batch.GetAfter())
	d.Position += batch.GetCommits()
	if len(d.Changes.Pages) > d.memoryPages() {
		return d.spillChanges()
	}
	return nil
}

// memoryPages bounds the pages that the draft keeps in memory, and those of one more batch.
func (d *Draft) memoryPages() int {
	return int(min(max(cmp.Or(d.head.replica.Memory, math.MaxInt64)/4, leastHeavyBytes)/pages.Size, math.MaxInt32))
}

func (d *Draft) newSpill(base pages.Source, count uint32) *dbfile.Spill {
	r := d.head.replica
	return dbfile.TempSpace{Dir: r.Pool.TempDir(), Room: r.Disk.SpareForTemp}.NewSpill("the log's last entries", base, count)
}

func (d *Draft) spillChanges() error {
	if len(d.spills) == 0 {
		d.stack(d.newSpill(d.Base, d.Base.Count()))
	}
	return d.spills[len(d.spills)-1].Take(d.Changes)
}

func (d *Draft) stack(s *dbfile.Spill) { d.Base, d.spills = s, append(d.spills, s) }

// spillBatch decodes a batch straight into a file, and returns its count of pages.
func (d *Draft) spillBatch(batch *wire.Batch) (uint32, error) {
	if err := d.spillChanges(); err != nil {
		return 0, err
	}
	delta, err := pages.Open(d.Base, batch.GetDelta())
	if err != nil {
		return 0, err
	}
	next, scratch := d.newSpill(d.Base, delta.Count), d.newSpill(pages.Empty{}, 0)
	defer scratch.Close()
	sum, err := delta.Stream(d.Checksum, scratch, next.Put)
	if err = judgeDecoding(batch, sum, err); err != nil {
		return 0, errors.Join(err, next.Close())
	}
	d.stack(next)
	return delta.Count, nil
}

// AddStored takes all the entries that the replica's own log has beyond the draft.
func (d *Draft) AddStored() (err error) {
	log := d.head.replica.log
	unreadable := log.Scan(d.Index+1, log.State().GetLastIndex()+1, func(e *raftpb.Entry) bool {
		err = d.Add(e)
		return err == nil
	})
	return cmp.Or(err, unreadable)
}

// RostersAhead returns the present roster, which is nil without a copy, and each that applying the rest of the log would bring.
func (r *Replica) RostersAhead() ([]*roster.Roster, error) {
	state := r.State()
	var changes []uint64
	err := r.log.Scan(state.Index+1, r.log.State().GetLastIndex()+1, func(e *raftpb.Entry) bool {
		if batch, err := batchOf(e); err != nil || batch.GetRosterChanged() {
			changes = append(changes, e.GetIndex())
		}
		return true
	})
	if err != nil || changes == nil {
		return []*roster.Roster{state.Roster}, err
	}
	d, err := r.Draft()
	if err != nil {
		return nil, err
	}
	defer d.Release()
	rosters := []*roster.Roster{d.head.Roster}
	unreadable := r.log.Scan(d.Index+1, r.log.State().GetLastIndex()+1, func(e *raftpb.Entry) bool {
		if err = d.Add(e); err == nil && slices.Contains(changes, e.GetIndex()) {
			var next *roster.Roster
			next, err = d.Roster()
			rosters = append(rosters, next)
		}
		return err == nil
	})
	return rosters, cmp.Or(err, unreadable)
}

// Roster returns the members as the draft has them.
func (d *Draft) Roster() (r *roster.Roster, err error) {
	err = d.Try(func(sys programs.System) error {
		r, err = roster.Load(sys)
		return err
	})
	return r, err
}

// Try runs fn on the draft, and throws away what it writes.
func (d *Draft) Try(fn func(programs.System) error) error {
	own, err := d.head.replica.Pool.NewWriter(d) // a shared connection would remember the draft's schema
	if err != nil {
		return err
	}
	defer own.Close()
	return own.System(fn)
}
