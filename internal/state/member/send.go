package member

import (
	"cmp"
	"context"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Every message names the history that its sender is on, and one that names a log index also gives the checksum of the
// pages there. They are written here and checked on receipt, so no other code meets another history's indexes.

// History names the history of the voters that this device believes in. Its replica may have yet to copy that.
func (s *Strand) History() uint64 { return s.Courier.History() }

// IndexNamedBy returns the committed log index that a message vouches for, or 0.
func IndexNamedBy(e *wire.Envelope) uint64 {
	return max(e.GetVerdicts().GetIndex(), e.GetFeed().GetApplied())
}

// stamp names the history of a message that is being sent.
func (s *Strand) stamp(e *wire.Envelope) {
	index := IndexNamedBy(e)
	if index == 0 {
		e.History = s.History()
		return
	}
	e.History, e.Checksum = s.keeper.Vouch(index)
}

// Send sends a message, which may be lost. It never blocks.
func (s *Strand) Send(to ids.Device, lane link.Lane, e *wire.Envelope) {
	s.Post(courier.Message{To: to, Lane: lane, Envelope: e})
}

// Post is Send for a message that may have a deadline or a key.
func (s *Strand) Post(m courier.Message) {
	s.Transmit(m.To, m.Envelope, link.Message{Lane: m.Lane, Deadline: m.Deadline, Key: m.Key, Awaited: m.Awaited, Reply: m.Envelope.GetVerdicts() != nil})
}

// Transmit sends an envelope as the data of a message.
func (s *Strand) Transmit(to ids.Device, e *wire.Envelope, m link.Message) {
	// A suspended device finds no voter. One that answered just before the sockets closed would leave the next write in
	// doubt, and an only voter's commits would overtake its queued writes.
	if e.GetProbe() != nil && s.Device.Suspended.Load() {
		return
	}
	s.stamp(e)
	if probe := e.GetProbe(); probe != nil && s.OutlineIsOld() {
		probe.Outline = roster.OutlineDigest(s.Membership().GetOutline()) // an app that has just started then needs no call for it
	}
	if submit := cmp.Or(e.GetSubmit(), e.GetUpload().GetSubmit()); submit != nil {
		s.NoteNeed()
		submit.Form = uint32(s.Device.Level.Form(submit.Kind()))
	}
	if to == s.Device.Self {
		s.hooks.Receive(to, e)
		return
	}
	if !withhold(e, s.keeper.Trust(to)) {
		return
	}
	e.Strand = s.ID[:]
	s.Device.Counts.Sent(e)
	m.Data, m.Flow, m.Letter = wire.Marshal(e), link.FlowOf(s.ID, m.Lane), e.MayBeLetter()
	s.Device.Network.Send(to, m)
}

// Encode is Send for a message that may go to many other devices.
func (s *Strand) Encode(e *wire.Envelope) func(to ids.Device, m link.Message) {
	s.stamp(e)
	e.Strand = s.ID[:]
	data := wire.Marshal(e)
	return func(to ids.Device, m link.Message) {
		if s.keeper.Trust(to) != Reader {
			s.Transmit(to, proto.CloneOf(e), m)
			return
		}
		s.Device.Counts.Sent(e)
		m.Data, m.Flow = data, link.FlowOf(s.ID, m.Lane)
		s.Device.Network.Send(to, m)
	}
}

// Call sends a request to another device, and waits for its reply.
func (s *Strand) Call(ctx context.Context, to ids.Device, lane link.Lane, call *wire.Call) (*wire.Reply, error) {
	return s.Device.Call(ctx, to, lane, s.ID, call, nil)
}
