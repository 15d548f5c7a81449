package changelog

import (
	"context"
	"slices"

	"github.com/strandline/strandline/internal/disk/dbfile"
	"github.com/strandline/strandline/internal/disk/pages"
	pb "github.com/strandline/strandline/internal/replication/changelog/changelogpb"
)

// maxHeldPages is how many changed pages a Past keeps in memory. The rest go to a file.
const maxHeldPages = 16 << 20 / pages.Size

// Past is a snapshot that can be taken back to earlier positions. It is a [pages.Source]. Close it.
type Past struct {
	pages.Overlay
	spilled  *dbfile.Spill
	position uint64
	sum      pages.Checksum
}

// NewPast starts at a snapshot, which must stay open.
func NewPast(snapshot pages.Source, position uint64, sum pages.Checksum, tmp dbfile.TempSpace) *Past {
	p := &Past{spilled: tmp.NewSpill("the earlier state", snapshot, snapshot.Count()), position: position, sum: sum}
	p.Overlay = pages.Overlay{Base: p.spilled, Changes: pages.Changes{Count: snapshot.Count(), Pages: map[uint32]*pages.Page{}}}
	return p
}

// Visit is shown a commit that is being taken back, between its two states.
type Visit func(position uint64, step *pb.Step, before, after pages.Source) error

// Rewind goes back to a position. It is called once. each may be nil.
func (p *Past) Rewind(ctx context.Context, ask Ask, to uint64, each Visit) error {
	if to > p.position {
		return errUnreached(to, p.position)
	}
	for records := []*pb.Record(nil); p.position > to; records = records[1:] {
		if len(records) == 0 {
			answer, err := ask(ctx, &pb.Query{After: to, BackFrom: &pb.Point{Position: p.position, Checksum: uint64(p.sum)}})
			if records = answer.GetRecords(); err != nil {
				return err
			}
		}
		if len(records) == 0 || records[0].GetAfter() != uint64(p.sum) || records[0].GetPosition() != p.position {
			return errBroken
		}
		if err := p.undo(records[0], each); err != nil {
			return err
		}
	}
	if p.position != to { // which is inside a leap
		return ErrAbandoned(to)
	}
	return nil
}

// undo takes back all of a record's steps. The voter has left out any that are to stay, and then the checksum before them.
func (p *Past) undo(r *pb.Record, each Visit) error {
	for _, step := range slices.Backward(r.GetSteps()) {
		changes, sum, err := pages.Decode(p, p.sum, step.GetUndo())
		if err == nil && each != nil && IsCommit(step) {
			err = each(p.position, step, pages.Overlay{Base: p, Changes: changes}, p)
			p.position--
		}
		if err != nil {
			return err
		}
		p.Changes.Absorb(changes)
		p.sum = sum
	}
	if p.position = startOf(r).GetPosition(); r.GetBefore() != 0 && r.GetBefore() != uint64(p.sum) {
		return errBroken
	}
	if len(p.Changes.Pages) > maxHeldPages {
		return p.spilled.Take(p.Changes)
	}
	return nil
}

// Close deletes its file.
func (p *Past) Close() error { return p.spilled.Close() }
