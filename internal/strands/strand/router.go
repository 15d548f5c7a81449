package strand

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/commit/waits"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/feed"
	"github.com/strandline/strandline/internal/roles/follow"
	"github.com/strandline/strandline/internal/roles/voting"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/strands/arbiter"
	"github.com/strandline/strandline/internal/strands/contact"
	"github.com/strandline/strandline/internal/strands/recovery"
	"github.com/strandline/strandline/internal/transactions/localtxn"
	"github.com/strandline/strandline/internal/transactions/txn"
	"github.com/strandline/strandline/internal/trust/council"
)

// Router passes what other devices send to the part of the strand that it is for. It is safe for concurrent use.
type Router struct {
	*local.Strand
	seat      *voting.Seat
	feed      *follow.Feed
	source    *feed.Source
	reader    *localtxn.Reader
	remote    *txn.RemoteClient
	queries   *localtxn.Server
	contact   *contact.Contact
	arbiter   *arbiter.Arbiter
	herald    *herald
	histories *histories
	waits     *waits.Recorder

	surveyor surveyor

	doubting, stillDoubting, rechecking atomic.Bool
}

// Receive takes a message from an authenticated device, which may be a stranger. It doesn't block.
func (r *Router) Receive(from ids.Device, e *wire.Envelope) {
	if r.Ended() {
		return
	}
	if s := e.GetStanding(); s.GetDeletion() != nil && !holdsDeletion(r.Strand, r.Replica.State()) { // or it has a note of its own to make first
		r.contact.HeardOfDeletion(from, s)
	}
	if !r.admit(from, e) {
		return
	}
	if r.Membership().Halted() { // so it finds no majority: it sends no write, and takes no verdict or read index
		return
	}
	switch body := e.GetBody().(type) {
	case *wire.Envelope_Peer:
		r.seat.ReceivePeer(from, body.Peer)
		r.doubtRemoval() // the leader may be calling on a seat that this folder has forgotten
	case *wire.Envelope_Submit:
		r.seat.ReceiveSubmit(from, body.Submit)
	case *wire.Envelope_Upload:
		r.seat.ReceiveUpload(from, body.Upload)
	case *wire.Envelope_Verdicts:
		r.contact.Verdicts(from, body.Verdicts)
	case *wire.Envelope_Synced:
		r.synced(from, e)
	case *wire.Envelope_Feed:
		r.feed.Receive(from, body.Feed)
	case *wire.Envelope_Follow:
		r.source.Follow(from, body.Follow)
		r.seat.Confirm(from, body.Follow)
	case *wire.Envelope_Probe:
		r.seat.ReceiveProbe(from, e.GetHistory(), body.Probe)
	case *wire.Envelope_Standing:
		r.Courier.Standing(from, body.Standing)
	case *wire.Envelope_Busy:
		r.Courier.Busy(from)
	case *wire.Envelope_Check:
		r.seat.ReceiveCheck(from, body.Check)
	case *wire.Envelope_Summons:
		r.summoned(from, body.Summons, e.GetHistory() == r.History())
	}
}

func (r *Router) synced(from ids.Device, e *wire.Envelope) {
	leader, entries, verdicts := r.contact.Synced(from, e)
	if entries != nil && r.feed.ComesFrom(leader) {
		r.Receive(leader, entries)
	}
	if verdicts != nil {
		r.Receive(leader, verdicts)
	}
}

func (r *Router) summoned(from ids.Device, s *wire.Summons, sameHistory bool) {
	switch {
	case s.GetReceipt():
		r.herald.noteReceipt(from, s)
	case len(s.GetRelays()) > 0 && sameHistory:
		if r.contact.HeardOfRelays(from, s.GetRelays()) {
			r.feed.Need(0)
		}
	case s.GetToSeat() && sameHistory:
		r.heardOfSeat(from)
	case r.Replica.State().Admits(from):
		r.Courier.Introduce(from)
	}
}

// Serve answers a member's call, beneath [Router.Screen]. It may take a while.
func (r *Router) Serve(ctx context.Context, from ids.Device, call *wire.Call, promise member.Promise) (*wire.Reply, error) {
	ctx, done, err := r.Bind(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	if program := call.GetRemoteRead(); program != nil && call.GetLive() != nil {
		return r.queries.RunLive(ctx, from, program, call.GetLive(), promise)
	} else if program != nil {
		return r.queries.Run(ctx, from, program, promise)
	}
	if request := call.GetClose(); request != nil {
		return r.arbiter.ServeClose(ctx, from, request)
	}
	if asked, ok := call.GetRequest().(*wire.Call_WouldAdmit); ok {
		return r.arbiter.ServeWouldAdmit(from, asked.WouldAdmit, call.GetHistory())
	}
	if call.GetRollCall() {
		if voters := r.leftBehind(from, call.GetHistory()); voters != nil {
			return voting.AnswerEmptyHanded(call, voters), nil
		}
		return r.seat.AnswerRollCall(ctx, from, call, promise)
	}
	if call.GetResultsAt() != nil {
		return r.seat.AnswerResults(ctx, from, call)
	}
	if query := call.GetChangelog(); query != nil {
		return r.queries.Changelog(ctx, from, query, promise)
	}
	if call.GetOutline() != nil {
		return r.queries.Outline(ctx, from, call, promise)
	}
	if step := call.GetStep(); step != nil {
		if err := r.Device.Understands(level.Programs, call.GetForm()); err != nil {
			return nil, err
		}
		return r.queries.Step(ctx, from, step, promise)
	}
	if call.GetSlow() {
		return r.serveSlow(from)
	}
	if call.GetRemovals() != 0 {
		return r.serveRemovals(from, call)
	}
	if err := r.CheckSurveyor(from, call.GetWarrant()); err != nil && call.GetProgress() {
		return nil, cmp.Or(r.histories.mendFor(from), err)
	} else if err != nil {
		return nil, err
	} else if !r.Replica.State().Admits(from) {
		r.surveyor.welcome(r.Device.Network, from)
	}
	if call.GetProgress() || call.GetLogEnd() != nil || call.GetLogEntries() != nil {
		r.feed.Need(0) // a recovery must see any commits that the feed is holding back, when it asks again
		return recovery.Answer(r.ID, r.Replica, from, call)
	}
	if r.Device.Metered.Load() && !r.seat.Occupied() {
		return nil, failure.New(failure.Overloaded, "this device is on a metered network")
	}
	return follow.ServePages(ctx, r.Strand, r.source, from, call)
}

// SendTicket shows a member that has lost its disk the way back. The voters call on a storage device by themselves,
// but they soon stop feeding any other, so every fellow member helps that. A ticket proves itself.
func (r *Router) SendTicket(to ids.Device) {
	state := r.Replica.State()
	if !state.Admits(to) {
		return
	}
	isVoter := r.seat.Occupied() || r.seat.InDoubt()
	if isVoter || state.Usable() && !r.Removed() && !state.Roster.Devices.Get(to).Storage {
		r.source.Unsubscribe(to)
		d := state.Roster.Devices.Get(to)
		r.Send(to, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Ticket{Ticket: &wire.Ticket{
			Name: state.Roster.NameOn(to), Relays: state.Roster.Relays, Councils: council.ForTicket(r.ID, state.Config.GetCouncils(), to, d.Endorsement),
			Consent: d.Consent, Endorsement: d.Endorsement, JoinedAt: d.Since,
		}}})
	}
}

func (r *Router) heard(_ ids.Device, standing *wire.Standing) {
	r.feed.Poke()
	r.contact.Heard(standing)
	r.seat.Heard(standing)
}

// Knows reports whether a device is a member or a voter, as far as this one knows.
func (r *Router) Knows(d ids.Device) bool { return r.Replica.State().Admits(d) || r.IsStorage(d) }
