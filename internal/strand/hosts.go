package strand

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/replica"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/timing"
	"github.com/strandline/strandline/internal/wire"
)

// mayHandToHosts reports whether this device is a voter in a strand whose founder votes beside enough voting hosts.
// Every voter tries, since the founder's phone may be asleep by then.
func (s *steward) mayHandToHosts(state *replica.State) bool {
	if !s.seat.Occupied() {
		return false
	}
	hosts := state.Roster.HostsToTakeOver()
	return hosts != nil && !slices.ContainsFunc(hosts, func(d roster.Device) bool { return !council.Has(state.Council(), d.ID) })
}

// handToHosts ends the founder's vote, once every host answers. While one is down, the founder is needed in its place.
func (s *steward) handToHosts(ctx context.Context) error {
	state := s.Replica.State()
	if !state.Usable() || !s.mayHandToHosts(state) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Search)
	defer cancel()
	var calls errgroup.Group
	for _, host := range state.Roster.HostsToTakeOver() {
		if host.ID != s.Device.Self {
			calls.Go(func() error {
				_, err := s.Call(ctx, host.ID, link.Urgent, &wire.Call{Request: &wire.Call_Progress{Progress: true}})
				return err
			})
		}
	}
	if err := calls.Wait(); err != nil {
		return err
	}
	receipt, err := s.submitter.Submit(ctx, Request{Op: roster.HandToHosts(), Harmless: true})
	if err != nil {
		return err
	}
	return s.reader.WaitApplied(ctx, receipt.Index)
}
