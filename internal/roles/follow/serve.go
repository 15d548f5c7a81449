package follow

import (
	"cmp"
	"context"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/disk/store"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/catchup"
	"github.com/strandline/strandline/internal/replication/feed"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/trust/roster"
)

// ServePages answers a member that is copying the strand from this device. source knows whom else it might ask.
func ServePages(ctx context.Context, s *local.Strand, source *feed.Source, to ids.Device, call *wire.Call) (*wire.Reply, error) {
	state := s.Replica.State()
	if err := state.Roster.MayGetPages(to, s.Device.Network.Level); err != nil {
		return nil, err
	}
	var receiver roster.Device
	if state.Roster != nil {
		receiver = state.Roster.Devices.Get(to)
	}
	body, err := s.Device.Donor.Serve(ctx, to, s.ID, catchup.Holdings{
		Head: func() *store.Snapshot {
			head, _ := s.Replica.Head() // nil says that it can't serve
			return head.Snapshot
		},
		Log:        feed.Backlog{Replica: s.Replica, From: state.LogFrom(to)},
		Peers:      func() []ids.Device { return source.Refer(fellows(s.Replica.State().Roster, to)) },
		Backlogged: func() bool { return s.Device.Network.Unsent(to, link.Bulk) > 0 },
		Pressing:   receiver.Storage,
		Since:      receiver.Since,
	}, call.GetPages())
	if err != nil {
		return nil, err
	}
	if s.Replica.State().History() != call.GetHistory() {
		return nil, failure.New(failure.CatchingUp, "this device holds another history of the strand")
	}
	// The pages may be newer than the roster that admitted the request.
	return &wire.Reply{Body: body}, cmp.Or(s.CheckSurveyor(to, call.GetWarrant()), s.Replica.State().Roster.MayGetPages(to, s.Device.Network.Level))
}
