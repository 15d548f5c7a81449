package light

import (
	"errors"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/trust/council"
)

// adjust brings everything in line with the membership and the outline.
func (d *Device) adjust() {
	s := d.strand
	if s.Context().Err() != nil {
		return
	}
	d.announce()
	d.outbox.NoteRestores()
	d.contact.Arbiter.Review()
	d.contact.OfferKeySoon()
	if s.Joined() && !s.Removed() && s.Outline() == nil {
		s.Chore(&d.outlining, d.contact.Remote.RenewOutline)
	}
}

// announce tells the network who is in the strand, and where.
func (d *Device) announce() {
	d.announcing.Lock() // or an older view could overtake a newer one
	defer d.announcing.Unlock()
	s := d.strand
	d.contact.Presence.Update(discovery.View{Membership: s.Membership(), Voters: s.Courier.Voters(), Roster: s.Outline()})
}

// watchRelays notes the successors that relays name, until the device closes.
func (d *Device) watchRelays() {
	for ctx := d.strand.Context(); task.Sleep(ctx, timing.Sweep) && d.strand.Device.Awake(ctx) == nil; {
		d.contact.KeepSuccessors()
	}
}

var errMovedMeanwhile = errors.New("the device has already moved to another history")

// move puts the device on another history. With no copy it can't tell which of its commits are there, so the outbox asks after all.
func (d *Device) move(m arbiter.Move, last *member.LastCommit) error {
	d.moving.Lock()
	defer d.moving.Unlock()
	s := d.strand
	if council.History(m.From) != s.History() {
		return errMovedMeanwhile
	}
	resume, err := d.outbox.Recheck(0)
	defer resume()
	if err != nil {
		return err
	}
	if err := d.outbox.LeaveHistory(m.ForOutbox(s.Membership(), d.contact.Arbiter.State())); err != nil {
		return err
	}
	if err := s.Remember(func(to *wire.Membership) { m.Record(to, d.contact.Arbiter.State(), d.ID(), s.Device.Now()) }); err != nil {
		return err
	}
	last.Reset()
	d.contact.Switch(m)
	s.Changed()
	return nil
}
