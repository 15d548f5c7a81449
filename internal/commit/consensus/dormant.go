package consensus

// Dormant is what an idle member knew, beyond its log, when its group was closed. The zero value knows of no leader.
//
// A group that goes on from it is the same as one whose process was paused meanwhile, so a leader needs no election.
// It must never leave the process: a copy of it could lead beside the original.
type Dormant struct{ state raftState }

// Idle reports whether the group has nothing to do until its next message.
func (g *Group) Idle() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return !g.halted && g.due.IsZero() && g.withheld == 0 && g.leading == g.isLeader() && g.settled()
}

// settled reports whether a member's Raft variables follow from its [raftState].
func (g *Group) settled() bool {
	for p := range g.seated {
		if g.isLeader() && (p.match < g.last || g.commit < g.last || g.handingOver) {
			return false
		}
	}
	return len(g.unsynced) == 0 && g.Applied == g.commit && (g.isLeader() || g.role == asFollower)
}

// Fold returns what is to be kept of a group that has been closed.
func (g *Group) Fold() (d Dormant) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.settled() {
		d.state = g.raftState
	}
	return d
}

// Resume has a group that has just been opened go on from an earlier one of its seat, unless the log has changed since.
func (g *Group) Resume(d Dormant) {
	g.do(func() {
		unled := d.state
		if unled.role, unled.leader = asFollower, none; unled != g.raftState {
			return
		}
		if g.raftState = d.state; !g.isLeader() {
			return
		}
		g.firstOwn, g.reseatedAt = g.last, g.last
		for p := range g.seated {
			p.progress = progress{match: g.last, next: g.last + 1, toldCommit: g.commit, answered: true}
		}
		g.maybeBeginTenure()
	})
}
