package strand

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/council"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/local"
	"github.com/strandline/strandline/internal/roster"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/timing"
	"github.com/strandline/strandline/internal/voting"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// maxListed bounds the relays that are taken from a voter, and the former ones at which members are sought.
	maxListed = 64
	// callGap spaces the calls out, since each may take a handshake.
	callGap = 2 * time.Millisecond
)

// heraldPauses follow each round of calls. A member may miss one, or need one to learn that its sender votes.
var heraldPauses = [...]time.Duration{time.Second, timing.Search, 5 * timing.Search, timing.GiveUp}

// herald has the leader tell every member of a change of relays. The feed reaches only those whose source remembers
// them, and the rest would find out when the old relay had gone.
type herald struct {
	*local.Strand
	seat *voting.Seat

	mu sync.Mutex
	// listed is the list as last seen, and former has the relays at which members may still be.
	listed, former []string
	// stop ends the calls about the last change.
	stop context.CancelFunc
}

// note takes the relays that the replica lists.
func (h *herald) note(relays []string) {
	h.mu.Lock()
	defer h.mu.Unlock()
	before := h.listed
	if h.listed = relays; len(before) == 0 || slices.Equal(before, relays) || !h.seat.Occupied() {
		return
	}
	if h.stop != nil {
		h.stop()
	}
	for _, address := range before {
		if !slices.Contains(h.former, address) {
			h.former = append(h.former, address)
		}
	}
	h.former = h.former[max(len(h.former)-maxListed, 0):]
	ctx, stop := context.WithCancel(h.Context())
	former := slices.Clone(h.former)
	slices.Reverse(former) // of one relay's addresses, the first counts
	h.stop = stop
	h.Go(func() {
		defer stop()
		h.callMembers(ctx, former)
		h.mu.Lock()
		defer h.mu.Unlock()
		if ctx.Err() == nil {
			h.former = nil
		}
	})
}

func (h *herald) callMembers(ctx context.Context, former []string) {
	errand := ids.NewStrand()
	defer h.Device.Network.DropCircle(errand)
	for _, pause := range heraldPauses {
		if r := h.Replica.State().Roster; r != nil && h.seat.Status().Leader == h.Device.Self {
			var members []ids.Device
			for _, d := range r.Active(func(d roster.Device) bool { return !council.Has(h.Courier.Voters(), d.ID) }) {
				members = append(members, d.ID)
			}
			h.Device.Network.SetCircle(errand, link.Circle{Relays: former, Peers: members})
			for i := 0; i < len(members) && task.Sleep(ctx, callGap); i++ {
				h.Send(members[i], link.Steady, &wire.Envelope{Body: &wire.Envelope_Summons{Summons: &wire.Summons{Relays: r.Relays}}})
			}
		}
		if !task.Sleep(ctx, pause) {
			return
		}
	}
}

// heardOfRelays takes a leader's word of the strand's relays. A replica's own list stays in force until it has caught up.
func (r *Router) heardOfRelays(from ids.Device, relays []string) {
	switch {
	case r.Removed() || len(relays) > maxListed || slices.Equal(relays, r.Membership().GetRelays()):
	case !council.Has(r.Courier.Voters(), from):
		r.Courier.Introduce(from)
	default:
		r.feed.Need(0)
		r.Once(&r.relisting, func(context.Context) { // the leader says it again, in case this is busy or fails
			_ = r.Remember(func(m *wire.Membership) {
				if m.RelayHints = relays; r.Replica.State().Roster == nil {
					m.Relays = relays
				}
			})
		})
	}
}
