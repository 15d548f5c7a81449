package consensus

import (
	"time"

	"go.etcd.io/raft/v3"
)

// silentAfter is when a member counts as away. A reading of its clock stays fresh for twice that.
const silentAfter = time.Second

// seatHeard reports whether a member has spoken in this group lately.
func (g *Group) seatHeard(seat uint64, within time.Duration) bool {
	return seat == g.Seat || time.Since(g.heard[seat]) < within
}

// nodeHeard reports whether a member has spoken in any group lately.
func (g *Group) nodeHeard(seat uint64, within time.Duration) bool {
	return seat == g.Seat || time.Since(g.Host.Heard(g.devices[seat])) < within
}

func (g *Group) countVoters(counts func(seat uint64) bool) (n int) {
	for _, seat := range g.Config.GetSeats() {
		if seat.GetVoting() && counts(seat.GetId()) {
			n++
		}
	}
	return n
}

func (g *Group) present(seat uint64) bool { return g.seatHeard(seat, silentAfter) }

func (g *Group) presentVoters(except uint64) int {
	return g.countVoters(func(seat uint64) bool { return seat != except && g.present(seat) })
}

func (g *Group) quorumHeard() bool { return g.presentVoters(raft.None) > g.voters()/2 }

func (g *Group) nodesHeard(within time.Duration) int {
	return g.countVoters(func(seat uint64) bool { return g.nodeHeard(seat, within) })
}

// talksElsewhere reports whether a member has just spoken, and that in another group.
func (g *Group) talksElsewhere(seat uint64) bool {
	return seat == g.Seat || g.nodeHeard(seat, heartbeatTicks*tickEvery) && g.Host.Heard(g.devices[seat]).After(g.heard[seat])
}
