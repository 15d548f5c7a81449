package strandline

import (
	"context"
	"errors"

	"github.com/strandline/strandline/internal/operations/handle"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/roster"
)

// DropCopy deletes this device's replica, and keeps its membership and its outbox. From then on its transactions,
// fresh reads and live queries run on a storage device, and stale reads and [Strand.Export] fail.
// It needs a majority, and a device that doesn't store the strand. An open transaction that has given a result ends with
// [ErrSnapshotExpired], and other calls that are under way with [ErrClosed]. Live queries go on.
// On a device that has no copy, it deletes any kept views.
func (s *Strand) DropCopy(ctx context.Context) error {
	p := s.strand()
	if p.KeepsNoCopy() {
		return s.KeepViews(ctx)
	}
	return handle.ChangeOnDisk(ctx, p.Node, false, func() error {
		if err := p.DropCopy(ctx); err != nil {
			return err
		}
		return p.Node.Reopen(p.Strand)
	})
}

// KeepViews has a device with no copy keep whole views or tables, in place of any that it kept, and returns once they are on
// its disk. [Stale] reads then run on those, with no network. They follow every commit, as a live query does, and may take 8 MiB in all.
// If one can't be kept, the earlier ones stay. A view that the member may no longer read is deleted.
func (s *Strand) KeepViews(ctx context.Context, names ...string) error {
	return s.strand().Kept().Set(ctx, names)
}

// Kept returns the names of the views that stale reads can use now, in lower case and in order.
func (s *Strand) Kept() []string {
	kept, _, _, _ := s.strand().Kept().Status()
	return append([]string{}, kept...)
}

// acrossDrop calls run, and calls it again on the reopened strand whenever dropping the copy has cut it short.
func acrossDrop[T any](s *Strand, run func(*txn.Manager) (T, error)) (T, error) {
	for {
		p := s.strand()
		value, err := run(p.Transactions())
		if !errors.Is(err, ErrSnapshotExpired) || !p.Transactions().Retired() || p.Node.Reopen(p.Strand) != nil || s.strand().Strand == p.Strand {
			return value, err
		}
	}
}

// FetchCopy undoes [Strand.DropCopy] or [JoinOptions.NoCopy], and needs the read capability. The copy goes on in the background: see [Strand.WaitReady].
func (s *Strand) FetchCopy() error {
	p := s.strand()
	return handle.ChangeOnDisk(context.Background(), p.Node, p.KeepsNoCopy(), p.FetchCopy)
}

// roster is as of a read with the given options.
func (s *Strand) roster(ctx context.Context, opts []Option) (*roster.Roster, error) {
	return s.held.Roster(ctx, gather(opts).source())
}

// settings is roster for a caller that needs no other members.
func (s *Strand) settings(ctx context.Context, opts []Option) (*roster.Roster, error) {
	return s.held.Settings(ctx, gather(opts).source())
}

// readsRemotely reports whether a voter answers a read with the given options.
func (s *Strand) readsRemotely(o options) bool {
	return s.held.ReadsRemotely(o.source())
}
