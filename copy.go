package strandline

import (
	"context"

	"github.com/strandline/strandline/internal/roster"
)

// DropCopy deletes this device's replica, and keeps its membership and its outbox. From then on its transactions and
// fresh reads run on a storage device, and stale reads, [Strand.Watch] and [Strand.Export] fail.
// It needs a majority, and a device that doesn't store the strand. Calls that are under way end with [ErrClosed].
func (s *Strand) DropCopy(ctx context.Context) error {
	p := s.strand()
	if p.KeepsNoCopy() {
		return nil
	}
	if err := p.DropCopy(ctx); err != nil {
		return err
	}
	return p.node.Reopen(p.Strand)
}

// FetchCopy undoes [Strand.DropCopy] or [JoinOptions.NoCopy]. The copy goes on in the background: see [Strand.WaitReady].
func (s *Strand) FetchCopy() error { return s.strand().FetchCopy() }

// roster is as of a read with the given options.
func (s *Strand) roster(ctx context.Context, opts []Option) (*roster.Roster, error) {
	o := gather(opts)
	if s.strand().KeepsNoCopy() && !o.stale {
		return s.strand().WholeRoster(ctx)
	}
	if err := s.confirm(ctx, o); err != nil {
		return nil, err
	}
	return s.strand().Roster()
}
