package replica

import (
	"context"
	"errors"

	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/trust/council"
)

// Beginning is the first state of a history: of a new strand, or of a recovered one.
type Beginning struct {
	// From is the database, to which the system makes one Change.
	From   pages.Source
	Change func(programs.System) error
	// Councils ends with the history's first, whose only voter takes Seat.
	Councils []*wire.Council
	Seat     uint64
}

// Install makes the state the head of p, in one step.
func (b Beginning) Install(ctx context.Context, pool *engine.Pool, p *store.Pages) error {
	writer, err := pool.NewWriter(b.From)
	if err != nil {
		return err
	}
	defer writer.Close()
	if err := writer.System(b.Change); err != nil {
		return err
	}
	changes, _ := writer.Cut()
	whole := pages.Overlay{Base: b.From, Changes: changes}
	staging, err := p.Stage()
	if err != nil {
		return err
	}
	// An unfinished copy may have filled the disk, and each of its pages would have to be written over.
	if err := staging.Discard(); err != nil {
		return err
	}
	p.Shrink()
	if err := stageDifferences(ctx, staging, whole); err != nil {
		return errors.Join(err, staging.Discard())
	}
	sum, err := pages.Sum(whole)
	if err != nil {
		return err
	}
	voters := b.Councils[len(b.Councils)-1]
	first := voters.GetEpoch()<<council.EpochShift + 1
	config := &wire.Config{Seats: []*wire.Seat{{Id: b.Seat, Device: voters.GetDevices()[0], Voting: true}}, Councils: b.Councils}
	mark := store.Mark{Index: first, Term: first, Position: max(voters.GetOrigin(), first), Checksum: sum, Meta: wire.Marshal(config)}
	return staging.Install(mark, whole.Count())
}

// stageDifferences leaves out the pages that are there already, so that a recovery needs no room for a second copy.
func stageDifferences(ctx context.Context, staging *store.Staging, whole pages.Source) error {
	var page pages.Page
	for n := range whole.Count() {
		held, err := staging.Check(n, &page)
		if err := errors.Join(err, ctx.Err(), whole.Read(n, &page)); err != nil {
			return err
		}
		if held != (pages.Digest{}) && held == pages.DigestOf(page[:]) {
			continue
		}
		if err := staging.Write(n, &page); err != nil {
			return err
		}
	}
	return nil
}
