package voting

import (
	"slices"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// ReceiveSubmit passes transactions to the sequencer, or refuses them.
func (s *Seat) ReceiveSubmit(from ids.Device, m *wire.Submit) {
	switch q := s.sequencer.Load(); {
	case len(m.GetTransactions()) > protocol.MaxWindow:
	case m.HasExpired(s.Device.Now()):
		sequencer.Miss(s.Send, from, m)
	case q == nil:
		sequencer.Refuse(s.Send, from, m, sequencer.ErrNotLeading)
	case s.Replica.Full():
		refusal := failure.New(failure.DiskFull, "the leader's disk, or its quota as a host, is full")
		if v := s.voter.Load(); v != nil {
			v.group.Warm() // a leader that was resting now finds that it must hand over
			if v.othersHaveRoom() {
				refusal = sequencer.ErrNotLeading // so the device sends it to the heir
			}
		}
		sequencer.Refuse(s.Send, from, m, refusal)
	default:
		if err := s.checkLevel(from, m); err != nil {
			sequencer.Refuse(s.Send, from, m, err)
			return
		}
		s.passGate(submission{from, m})
	}
}

// ReceiveCheck tells a device whose verdicts are overdue whether to wait, or which transactions to send again.
func (s *Seat) ReceiveCheck(from ids.Device, m *wire.Check) {
	q := s.sequencer.Load()
	if q == nil {
		sequencer.NotLeading(s.Send, from)
		return
	}
	// What waits at the gate isn't missing, and is soon passed or refused. Nor is that long work: new writes can keep the
	// gate occupied for as long as the relays are gone, and callers whose transactions have passed it would never give up.
	if s.alone.gate.holds() {
		return
	}
	sending := func(to ids.Device) bool { return s.Device.Network.Unsent(to, link.Steady) > wire.MaxUrgentBytes }
	// Entries that are crossing a slow link to the other voters hold every verdict up, as long work does.
	if q.Busy() || sending(from) || q.Flying() && slices.ContainsFunc(council.Devices(s.Courier.Voters()), sending) {
		s.Send(from, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Verdicts{Verdicts: &wire.Verdicts{Busy: true}}})
	}
	if missing := q.Missing(from, m); len(missing) > 0 {
		// This lane keeps the answer behind any large verdict that is still on its way.
		s.Send(from, link.Steady, &wire.Envelope{Body: &wire.Envelope_Verdicts{Verdicts: &wire.Verdicts{Verdicts: missing}}})
	}
}
