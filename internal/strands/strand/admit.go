package strand

import (
	"context"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/disk/pages"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/trust/council"
)

// admit reports whether a message belongs to this device's history, and deals with one that doesn't.
func (r *Router) admit(from ids.Device, e *wire.Envelope) bool {
	if e.GetHistory() == r.History() {
		r.checkHistory(from, e)
		return true
	}
	switch body := e.GetBody().(type) {
	case *wire.Envelope_Submit:
		if len(body.Submit.GetTransactions()) <= protocol.MaxWindow {
			sequencer.Refuse(r.Send, from, body.Submit, sequencer.ErrNotLeading)
		}
	case *wire.Envelope_Upload: // its sender's check is answered
	case *wire.Envelope_Check:
		sequencer.NotLeading(r.Send, from)
	case *wire.Envelope_Feed:
		r.feed.Refuse(from, body.Feed)
		r.ProbeSoon()
	case *wire.Envelope_Follow:
		r.source.Unsubscribe(from)
		if !body.Follow.GetStop() {
			r.Send(from, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Feed{Feed: &wire.Feed{Declined: true}}})
		}
	default:
		return r.contact.Meet(from, e)
	}
	return false
}

// checkHistory compares the replica with what a voter says of an index. It runs before anything acts on that index.
func (r *Router) checkHistory(from ids.Device, e *wire.Envelope) {
	index := member.IndexNamedBy(e)
	if index == 0 || e.Checksum == nil || r.Replica.State().History() != e.GetHistory() {
		return
	}
	if from != r.Courier.Leader() && !r.feed.ComesFrom(from) && r.Courier.Vouched()[from] == nil {
		return
	}
	if !r.Replica.Expect(index, pages.Checksum(e.GetChecksum())) && e.GetVerdicts() != nil {
		// The replica is well past a new verdict's index. Either that was long on its way, or the voters have lost commits.
		r.Once(&r.rechecking, func(ctx context.Context) { _, _ = r.reader.ReadIndex(ctx) })
	}
}

// leftBehind returns the last voters that this device knew of a caller's history, if it has left that and holds none of its log.
// After a reboot the others need its answer to their roll call, or they could never rule on the recovery that it has followed.
func (r *Router) leftBehind(caller ids.Device, history uint64) *wire.Council {
	namesHistory := r.Device.Network.Level(caller) >= level.Strict
	former := r.arbiter.FormerVoters(history)
	if !namesHistory || former == nil || r.Replica.State().History() == history {
		return nil
	}
	return council.Renumbered(former, former.GetNumber())
}
