package strand

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/follow"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/recovery"
	"github.com/strandline/strandline/internal/wire"
	"github.com/strandline/strandline/internal/witness"
)

const confirmSeatEvery = time.Minute

// Receive takes a message from an authenticated device, which may be a stranger. It doesn't block.
func (s *Strand) Receive(from ids.Device, e *wire.Envelope) {
	if s.ctx.Err() != nil || !s.admit(from, e) {
		return
	}
	switch body := e.GetBody().(type) {
	case *wire.Envelope_Peer:
		s.receivePeer(from, body.Peer)
	case *wire.Envelope_Submit:
		s.receiveSubmit(from, body.Submit)
	case *wire.Envelope_Verdicts:
		s.courier.Verdicts(from, body.Verdicts)
	case *wire.Envelope_Feed:
		s.feed.Receive(from, body.Feed)
	case *wire.Envelope_Follow:
		s.source.Follow(from, body.Follow)
		s.confirmSeat(from, body.Follow)
	case *wire.Envelope_Probe:
		s.receiveProbe(from, asker{probe: body.Probe, history: e.GetHistory()})
	case *wire.Envelope_Standing:
		s.courier.Standing(from, body.Standing)
	case *wire.Envelope_Check:
		s.receiveCheck(from, body.Check)
	case *wire.Envelope_Summons:
		if s.replica.State().Admits(from) {
			s.courier.Introduce(from)
		}
	}
}

// confirmSeat has an idle voter check that it still is one, when a subscriber asks whether anything is new.
// If it slept through its own removal, nobody else would ever tell either of them.
func (s *Strand) confirmSeat(from ids.Device, m *wire.Follow) {
	v := s.voter.Load()
	if v == nil || !m.GetAsk() || !s.replica.State().Admits(from) || v.group.Status().Awake {
		return
	}
	if period := time.Now().Truncate(confirmSeatEvery).Unix(); v.confirmed.Swap(period) != period {
		s.probeSoon()
	}
}

// Knows reports whether a device is a member or a voter, as far as this one knows.
func (s *Strand) Knows(d ids.Device) bool { return s.replica.State().Admits(d) || s.isStorage(d) }

func (s *Strand) receivePeer(from ids.Device, m *wire.Peer) {
	if !s.isStorage(from) {
		s.probeSoon() // it may have become a voter while this device was away
		if s.replica.State().Roster == nil {
			// A restart has cut the way back short, and the voters that this device knows may all be gone.
			s.send(from, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Unknown{Unknown: new(wire.Unknown)}})
		}
		return
	}
	if s.device.Witness.Check(from, m.GetStamp()) == witness.RolledBack {
		s.send(from, link.Urgent, &wire.Envelope{Body: &wire.Envelope_StaleDisk{StaleDisk: &wire.StaleDisk{Run: m.GetStamp().GetRun()}}})
		return
	}
	if v := s.voter.Load(); v != nil {
		v.receive(from, m)
	} else if len(m.GetRaft()) > 0 {
		s.feed.Need(0) // the feed has the entry that gives this device its seat, or takes it away
	} else if m.GetPing() {
		s.send(from, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Peer{Peer: &wire.Peer{NotLeading: true, Stamp: s.device.Witness.Stamp()}}})
	}
}

// Serve answers a member's call. It may take a while.
func (s *Strand) Serve(ctx context.Context, from ids.Device, call *wire.Call, promise Promise) (*wire.Reply, error) {
	ctx, done, err := s.bind(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	if program := call.GetRemoteRead(); program != nil {
		return s.queries.Run(ctx, from, program, promise)
	}
	if appeal := call.GetAppeal(); appeal != nil {
		return s.arbiter.Rule(ctx, from, appeal), nil
	}
	if call.GetRollCall() {
		return s.answerRollCall(ctx, from)
	}
	if call.GetOutline() != nil {
		return s.queries.Outline(ctx, from, call, promise)
	}
	if step := call.GetStep(); step != nil {
		return s.queries.Step(ctx, from, step, promise)
	}
	if err := s.checkMember(from); err != nil {
		return nil, err
	}
	if call.GetProgress() || call.GetLogEnd() != nil || call.GetLogEntries() != nil {
		return recovery.Answer(s.id, s.replica, from, call)
	}
	if s.device.Metered.Load() && s.voter.Load() == nil {
		return nil, failure.New(failure.Overloaded, "this device is on a metered network")
	}
	return follow.ServePages(ctx, s.local, s.source, from, call)
}

// SendTicket shows a member that has lost its disk the way back. The voters call on a storage device by themselves,
// but they soon stop feeding any other, so every fellow member helps that. A ticket proves itself.
func (s *Strand) SendTicket(to ids.Device) {
	state := s.replica.State()
	if !state.Admits(to) {
		return
	}
	isVoter := s.voter.Load() != nil || s.inDoubt()
	if isVoter || state.Usable() && !s.Removed() && !state.Roster.Devices[to].Storage {
		s.source.Unsubscribe(to)
		d := state.Roster.Devices[to]
		s.send(to, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Ticket{Ticket: &wire.Ticket{
			Name: state.Roster.Name, Relays: state.Roster.Relays, Councils: council.ForTicket(s.id, state.Config.GetCouncils(), to, d.Endorsement),
			Consent: d.Consent, Endorsement: d.Endorsement, JoinedAt: d.Since,
		}}})
	}
}
