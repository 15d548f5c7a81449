package light

import (
	"bytes"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// receiver is the device's [link.Handler]. Nothing that it does waits, so it needs no inbox.
type receiver struct{ *Device }

var errServesNothing = failure.New(failure.CatchingUp, "this device keeps no copy of the strand")

func (r receiver) Receive(from ids.Device, lane link.Lane, message []byte) {
	e := new(wire.Envelope)
	// A relay can replay the early lane, in which nothing is ever sent to a device that doesn't vote.
	if !r.receiving.Load() || lane == link.Early || wire.Unmarshal(message, e) != nil {
		return
	}
	switch s := r.strand; {
	case e.GetReply() != nil:
		s.Device.Answered(from, e.GetReply())
	case e.GetCall() != nil:
		refusal := &wire.Reply{Id: e.GetCall().GetId(), Failure: wire.FailureOf(errServesNothing)}
		s.Device.Send(from, link.Urgent, ids.Strand{}, &wire.Envelope{Body: &wire.Envelope_Reply{Reply: refusal}})
	case bytes.Equal(e.GetStrand(), s.ID[:]):
		r.route(from, e)
	}
}

// Displaced matters only to a voter.
func (receiver) Displaced() {}

// route passes one of the strand's messages to the part that it is for. Its sender may be a stranger.
func (d *Device) route(from ids.Device, e *wire.Envelope) {
	d.contact.HeardOfDeletion(from, e.GetStanding())
	sameHistory := e.GetHistory() == d.strand.History()
	if !sameHistory && !d.contact.Meet(from, e) {
		return
	}
	if d.strand.Membership().Halted() { // so it finds no majority, until its user has chosen a history
		return
	}
	switch body := e.GetBody().(type) {
	case *wire.Envelope_Verdicts:
		d.contact.Verdicts(from, body.Verdicts)
	case *wire.Envelope_Synced:
		if leader, _, verdicts := d.contact.Synced(from, e); verdicts != nil {
			d.route(leader, verdicts)
		}
	case *wire.Envelope_Standing:
		d.strand.Courier.Standing(from, body.Standing)
	case *wire.Envelope_Busy:
		d.strand.Courier.Busy(from)
	case *wire.Envelope_Summons:
		if relays := body.Summons.GetRelays(); sameHistory && len(relays) > 0 && !body.Summons.GetReceipt() {
			d.contact.HeardOfRelays(from, relays)
		}
	}
}
