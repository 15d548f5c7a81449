package strand

import (
	"cmp"
	"slices"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/roles/voting"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/pool"
	"github.com/strandline/strandline/internal/trust/roster"
)

// circle tells the network, and the rest of the node, who is in the strand and where.
type circle struct {
	*local.Strand
	presence    *discovery.Presence
	herald      *herald
	onDismissal func()
	onDeletion  func(ids.Strand)
	onPool      func(ids.Strand, *pool.Table)
	// onJoined is called when an only voter has got a fellow, which could give the strand back to it.
	onJoined func()
	alone    bool
	// holders is what copyHolders last found, in holdersIn.
	holders   [][]byte
	holdersIn *roster.Roster
	// lock is held while the roster is passed on.
	lock task.LongLock
}

func newCircle(l *local.Strand, d *Device, seat *voting.Seat, folded discovery.Dormant) *circle {
	c := &circle{Strand: l, herald: &herald{Strand: l, seat: seat}, onDismissal: d.Dismissed, onDeletion: d.Deleted, onPool: d.PoolChanged, onJoined: d.Moved, lock: task.NewLongLock()}
	c.presence = folded.Resume(discovery.Options{
		Strand: l.ID, Self: d.Self, Network: d.Network, OwnRelays: d.Relays, Hidden: d.Hidden, Now: d.Now, Logger: l.Log,
		Introduce: l.Courier.Introduce,
		Changed: func(now link.Circle) {
			c.markAt(now)
			d.Rerouted()
			if now.Storage {
				d.Storing()
			}
		},
	})
	return c
}

// update passes the roster on to the membership, the network and the transfers in progress.
func (c *circle) update() {
	c.lock.Lock()
	defer c.lock.Unlock()
	verified := c.Verified()
	state, voters := c.Replica.State(), c.Courier.Voters()
	r := state.Roster
	if r != nil && !state.Diverged && council.Compare(state.Council(), voters) >= 0 {
		me, holders := r.Devices.Get(c.Device.Self), c.copyHolders(state, voters)
		c.RememberIfRoom(func(m *wire.Membership) { // a strand must open on a full disk, and the replica will say it again
			noteRelays(m, state, council.Has(voters, c.Device.Self))
			m.CopyHolders = holders
			if state.History() == council.History(voters) && state.History() == council.History(m.GetCouncil()) {
				m.SettleJoining(me.Since, me.Member)
			}
			// A device that has joined again may be replaying its earlier removal. If its disk is from a backup, it may
			// not even know that it has, so only the voters can tell it.
			m.Council, m.Removed = voters, m.GetRemoved() || verified && me.Removed && me.Since > m.GetJoinedAt()
			// A host has no writes of its own that could commit as another member's, so it can simply go on as what it now is.
			if me.Host && !me.Removed && !m.GetRemoved() && m.GetJoinedAt() != 0 && me.Since > m.GetJoinedAt() {
				m.JoinedAt, m.Member = me.Since, me.Member
			}
		})
	}
	saved, wasAlone := c.Membership().GetCouncil(), c.alone
	if c.alone = len(saved.GetDevices()) == 1 && council.Has(saved, c.Device.Self); wasAlone && !c.alone {
		c.onJoined()
	}
	c.herald.review()
	dismissed := c.dismissed()
	c.Device.Quota.Dismiss(c.ID, dismissed)
	if dismissed {
		c.onDismissal()
	}
	if holdsDeletion(c.Strand, state) && !c.Deleted() {
		c.onDeletion(c.ID)
	}
	if r != nil && r.Pool != nil && c.onPool != nil && !c.Removed() {
		c.onPool(c.ID, r.Pool)
	}
	c.Device.Witness.Times(c.ID, r != nil && r.Devices.Get(c.Device.Self).Storage && len(r.Invitations) > 0)
	for _, d := range c.presence.Update(discovery.View{Membership: c.Membership(), Voters: voters, Roster: c.KnownState().Roster, Councils: state.Config.GetCouncils(), Seated: c.herald.seat.Occupied()}) {
		c.Device.Donor.Drop(c.ID, d)
	}
}

// ticketHolders is how many devices an only voter's ticket names. One is enough, since its copy lists the rest.
const ticketHolders = 4

// copyHolders returns the devices with copies that have been members longest, which seldom changes, if this is the only voter.
// The voters that a recovery went on without come last, since they are probably dead.
func (c *circle) copyHolders(state *replica.State, voters *wire.Council) [][]byte {
	r := state.Roster
	if len(voters.GetDevices()) != 1 || !council.Has(voters, c.Device.Self) {
		return nil
	}
	if !roster.SameDevices(r, c.holdersIn) {
		devices := r.Active(func(d roster.Device) bool { return d.ID != c.Device.Self && !d.NoCopy })
		timesLost, chain := map[ids.Device]int{}, state.Config.GetCouncils()
		for i := 1; i < len(chain); i++ {
			if council.IsRecovery(chain[i]) {
				for _, d := range council.Devices(chain[i-1]) {
					timesLost[d]++
				}
			}
		}
		slices.SortStableFunc(devices, func(a, b roster.Device) int {
			return cmp.Or(cmp.Compare(timesLost[a.ID], timesLost[b.ID]), cmp.Compare(a.Since, b.Since))
		})
		c.holders, c.holdersIn = nil, r
		for _, d := range devices[:min(len(devices), ticketHolders)] {
			c.holders = append(c.holders, slices.Clone(d.ID[:]))
		}
	}
	return c.holders
}

// markAt has the node keep its mark at a strand's relays for as long as it stores the strand.
func (c *circle) markAt(circle link.Circle) {
	if !circle.Storage && c.Membership().GetSeat() == 0 {
		circle.Relays = nil
	}
	c.Device.Witness.UseRelays(c.ID, circle.Relays)
}
