package strand

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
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
	ctx, cancel := context.WithTimeout(ctx, timing.Search+timing.Answer) // a founder that sleeps is asked for its history in vain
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
	receipt, err := s.histories.contact.Submit(ctx, Request{Op: roster.HandToHosts(), Harmless: true})
	if err != nil {
		return err
	}
	return s.reader.WaitApplied(ctx, receipt.Index)
}

func (c *circle) dismissed() bool {
	state := c.Replica.State()
	switch {
	case !c.Removed():
		return false
	case state.Roster != nil:
		return state.Roster.Devices.Get(c.Device.Self).Host
	default: // its copy never came. If a ticket brought it back, the host can't even tell whose it was.
		return c.Device.Quota.HasCreator(c.ID) || c.Device.Quota != nil && c.Membership().GetRestoredMs() != 0 && state.Index == 0 && !c.KeepsNoCopy()
	}
}

// Hosted reports whether the roster has this device as a host, of a strand that is no pool.
func (s *Strand) Hosted() bool {
	r, err := s.Roster()
	return err == nil && r.Devices.Get(s.local.Device.Self).Host && r.Pool == nil
}

// HasLoneHost reports whether just one voter is a host, so that no other host looks after it.
func (s *Strand) HasLoneHost() bool {
	r, err := s.Roster()
	return err == nil && len(slices.DeleteFunc(s.Voters(), func(d ids.Device) bool { return !r.Devices.Get(d).Host })) == 1
}

// Dismissed reports whether this device was a host of the strand, and has been removed.
func (s *Strand) Dismissed() bool { return s.circle.dismissed() }

// Orphaned reports whether this host came after a recovery that an admin has since given up. It has no way back to the
// chosen history, which counts on it for nothing.
func (s *Strand) Orphaned() bool {
	r, _ := s.Roster() // a host with no copy holds no history
	return r != nil && r.GivenUp() && s.Hosted() && len(s.Membership().GetNotices()) == 0
}

// Spare reports whether this is a dismissed host's copy, all of which at least two other disks hold.
//
// Its removal committed on a majority of the voters that stayed, and so did every entry before. With one voter left, this
// copy may be all that a recovery from that one's backup could be checked against. A removal that was learned from
// another history says nothing of what this one holds.
func (s *Strand) Spare() bool {
	if !s.Dismissed() {
		return false
	}
	state, voters := s.local.Replica.State(), s.local.Courier.Voters()
	if state.Index == 0 || s.local.Deleted() { // a part of a copy is of no use to anyone
		return true
	}
	if !s.local.Verified() && !s.openedAsMember { // a restored host may have been added again since
		return false
	}
	if state.Diverged || state.History() != council.History(voters) {
		return false
	}
	return !council.Has(voters, s.local.Device.Self) && len(voters.GetDevices()) >= 2
}
