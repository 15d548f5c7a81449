package placement

import (
	"context"
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/strands/poolclient"
	"github.com/strandline/strandline/internal/strands/strand"
	"github.com/strandline/strandline/internal/trust/roster"
)

// HandOver has a pool choose a strand's hosts from now on, and gives it the first of them. self is an admin's device,
// and the strand has so many bytes. It may be repeated.
func HandOver(ctx context.Context, s *strand.Strand, bytes int64, p poolclient.Pool, self ids.Device, enlist Enlist) error {
	var hosts []ids.Device
	for _, h := range p.Hosts {
		hosts = append(hosts, h.Device)
	}
	if g := s.AsGuest(); g.Pool == p.ID { // one that has just left the pool is still the pool's to replace
		hosts = slices.Concat(hosts, g.Voting, g.Joining, g.Leaving)
	}
	if _, err := s.Submit(ctx, strand.Request{Op: roster.SetPool(p.ID, hosts)}); err != nil {
		return err
	}
	m := &move{guest: s, bytes: bytes, self: self, enlist: enlist, hasty: true, read: func(context.Context) (poolclient.Pool, error) { return p, nil }}
	err := m.run(ctx)
	if g := s.AsGuest(); err == nil && len(g.Voting)+len(g.Joining) == 0 {
		err = poolclient.ErrNoHost
	}
	if err != nil {
		return failure.Unfinished(err, "the strand has been handed to the pool, but lacks some of its hosts: %v", err)
	}
	AwaitVoters(ctx, s)
	return nil
}

// Spread gives the other hosts a strand that this one has just founded. What it hasn't done in a call's time is left to the tender.
func Spread(ctx context.Context, s *strand.Strand, p poolclient.Pool, self ids.Device, enlist Enlist) {
	ctx, cancel := context.WithTimeout(ctx, timing.Call)
	defer cancel()
	m := &move{guest: s, self: self, enlist: enlist, hasty: true, read: func(context.Context) (poolclient.Pool, error) { return p, nil }}
	if m.run(ctx) == nil {
		AwaitVoters(ctx, s)
	}
}

// AwaitVoters gives a strand's storage devices a moment to take their seats and relieve its founder, which may then
// be switched off. A large strand takes longer, and finishes by itself.
func AwaitVoters(ctx context.Context, s *strand.Strand) {
	ctx, cancel := context.WithTimeout(ctx, 2*timing.Patience)
	defer cancel()
	settled := func() bool {
		r, err := s.Roster()
		if err != nil || r.HostsToTakeOver() != nil {
			return false
		}
		storage := r.Active(func(d roster.Device) bool { return d.Storage })
		return slices.EqualFunc(storage, s.Voters(), func(d roster.Device, voter ids.Device) bool { return d.ID == voter })
	}
	for s.Refresh(ctx) == nil && !settled() && ctx.Err() == nil {
		moment, cancel := context.WithTimeout(ctx, timing.Progress) // a device that has lost its vote may not be told
		_ = s.Until(moment, settled)
		cancel()
	}
}
