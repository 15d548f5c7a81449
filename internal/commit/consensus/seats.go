package consensus

import (
	"maps"
	"slices"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// seating is the leader's work of making Raft's configuration match the roster, one seat at a time.
type seating struct {
	wantedSeats map[ids.Device]uint64
	seatsDiffer bool   // what compareSeats says of those and of the configuration
	wantedAt    uint64 // the commit index when wantedSeats last changed
	changeIndex uint64 // of the last change proposed
	endorsing   *wire.Council
	askedAt     time.Time
	lastCommit  uint64 // as of the second before
	thisCommit  uint64 // as of notedCommit
	notedCommit time.Time
}

// SetStorage gives the storage devices and the seat that each has announced, or 0 if none yet.
func (g *Group) SetStorage(seats map[ids.Device]uint64) {
	g.do(func() {
		changed := !maps.Equal(seats, g.wantedSeats)
		g.wantedSeats = seats
		g.seatsDiffer = g.compareSeats()
		if changed && g.isLeader() {
			g.wantedAt = g.commit
			g.stir()
		}
	})
}

// Greet has a learner tell the leader that it has started. It heard of its seat by the feed, and so has missed what the
// leader first sent it. That would otherwise try again only once the answer was overdue.
func (g *Group) Greet() {
	g.do(func() {
		for _, seat := range g.Config.GetSeats() {
			if seat.GetVoting() && !g.votes(g.Seat) {
				g.ping(seat.GetId())
			}
		}
	})
}

// Seated reports whether a device may get entries through Raft, now or by a change already under way.
func (g *Group) Seated(d ids.Device) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	_, wanted := g.wantedSeats[d]
	return wanted || g.changeIndex > g.Applied ||
		slices.ContainsFunc(g.Config.GetSeats(), func(s *wire.Seat) bool { return g.device(s.GetId()) == d })
}

// CanGoOnWith reports whether the voters that stay have a majority that takes the leader's entries, and holds them up to an index.
func (g *Group) CanGoOnWith(stays func(ids.Device) bool, index uint64) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	staying := func(seat uint64) bool { return stays(g.device(seat)) }
	holds := func(seat uint64) bool { return g.isLeader() && g.participant(seat).match >= index }
	return g.countVoters(func(seat uint64) bool { return staying(seat) && holds(seat) && g.works(seat) }) > g.countVoters(staying)/2
}

func (g *Group) council() *wire.Council {
	chain := g.Config.GetCouncils()
	return chain[len(chain)-1]
}

// workingVoters counts those that take the leader's entries. One that has no room for them still answers.
func (g *Group) workingVoters(except uint64) int {
	return g.countVoters(func(seat uint64) bool { return seat != except && g.works(seat) })
}

// canBeLedWithout reports whether another voter works and may lead. A leader that waits for an heir must go on seating
// new voters, since one of those may be it.
func (g *Group) canBeLedWithout(leaver uint64) bool {
	return g.countVoters(func(seat uint64) bool { return seat != leaver && g.works(seat) && (seat == g.Seat || !g.barred(seat)) }) > 0
}

func (g *Group) works(seat uint64) bool { return seat == g.Seat || g.caughtUp(seat) }

// unsettled reports whether the seats are not yet those that are wanted.
func (g *Group) unsettled() bool { return g.seatsDiffer }

func (g *Group) compareSeats() bool {
	if g.wantedSeats == nil {
		return false
	}
	announced := 0
	for _, seat := range g.wantedSeats {
		if seat != none && !g.Config.HasDeparted(seat) {
			announced++
		}
	}
	return announced != len(g.Config.GetSeats()) || slices.ContainsFunc(g.Config.GetSeats(), func(seat *wire.Seat) bool {
		return g.wantedSeats[g.device(seat.GetId())] != seat.GetId() || !seat.GetVoting() && g.voters() < council.MaxVoters
	})
}

// caughtUp reports whether a member is here and within a second or two of the leader. It must also hold the commit that
// asks for other seats. Otherwise one that stopped just before would be counted on, and a working voter unseated for it.
func (g *Group) caughtUp(seat uint64) bool {
	p := g.participant(seat)
	return g.isLeader() && p != nil && p.seated && g.present(seat) && !p.probing && p.match >= max(g.lastCommit, g.changeIndex, g.wantedAt)
}

type seatChange struct {
	kind   raftpb.ConfChangeType
	seat   uint64
	device ids.Device
	voters []ids.Device // afterwards, if they change
}

// nextChange picks the next step towards the wanted seats. No step leaves the group without a majority that works.
// A device with a new seat keeps its old one until the new has caught up, so the voters never shrink by themselves.
func (g *Group) nextChange() *seatChange {
	voters := council.Devices(g.council())
	seated := map[uint64]bool{}
	for _, seat := range g.Config.GetSeats() {
		id, device := seat.GetId(), g.device(seat.GetId())
		wanted, storage := g.wantedSeats[device]
		seated[id] = true
		switch {
		case id == wanted:
			if !seat.GetVoting() && !slices.Contains(voters, device) && len(voters) < council.MaxVoters && g.caughtUp(id) {
				return &seatChange{raftpb.ConfChangeAddNode, id, device, append(voters, device)}
			}
		case !seat.GetVoting():
			return &seatChange{raftpb.ConfChangeRemoveNode, id, device, nil}
		case (!storage || g.caughtUp(wanted)) && g.workingVoters(id) > (len(voters)-1)/2 && g.canBeLedWithout(id):
			return &seatChange{raftpb.ConfChangeRemoveNode, id, device, slices.DeleteFunc(voters, func(d ids.Device) bool { return d == device })}
		}
	}
	for _, device := range slices.SortedFunc(maps.Keys(g.wantedSeats), ids.Device.Compare) {
		if seat := g.wantedSeats[device]; isSeat(seat) && !seated[seat] && !g.Config.HasDeparted(seat) {
			return &seatChange{raftpb.ConfChangeAddLearnerNode, seat, device, nil}
		}
	}
	return nil
}

func (g *Group) arrangeSeats() {
	if since := g.now.Sub(g.notedCommit); since >= overdue {
		if g.lastCommit = g.thisCommit; since >= 2*overdue {
			g.lastCommit = g.commit
		}
		g.thisCommit, g.notedCommit = g.commit, g.now
	}
	if !g.leading || g.changeIndex > g.Applied || !g.unsettled() {
		return
	}
	change := g.nextChange()
	if change == nil {
		return
	}
	if change.seat == g.Seat {
		g.handOver() // the next leader removes this one
		return
	}
	detail := &wire.SeatChange{Device: change.device[:]}
	if change.voters != nil {
		safe := change.kind != raftpb.ConfChangeRemoveNode || g.mayProposeRemoval()
		if detail.Council = g.endorsed(change.voters); detail.GetCouncil() == nil || !safe {
			return
		}
	}
	g.Logger.Info("changing the storage members", "change", change.kind, "device", change.device.Short())
	g.changeIndex, g.endorsing = g.last+1, nil
	g.extend(raftpb.EntryConfChange, wire.Append(nil, &raftpb.ConfChange{Type: &change.kind, NodeId: &change.seat, Context: wire.Marshal(detail)}))
}

// endorsed returns the next council once a majority has signed it, and until then asks them to.
// The signatures come first, since a voter that has been removed may never be heard from again.
func (g *Group) endorsed(voters []ids.Device) *wire.Council {
	current := g.council()
	next := council.Renumbered(current, current.GetNumber()+1, voters...)
	if g.endorsing == nil || !sameCouncil(g.endorsing, next) {
		if !g.sign(next) {
			return nil
		}
		g.endorsing, g.askedAt = next, time.Time{}
	}
	if len(g.endorsing.GetSignatures()) >= council.Majority(current) {
		return g.endorsing
	}
	if time.Since(g.askedAt) >= overdue {
		g.askedAt = time.Now()
		for _, d := range council.Devices(current) {
			if d != g.device(g.Seat) {
				g.post(d, link.Urgent, &wire.Peer{Endorse: council.Renumbered(next, next.GetNumber(), voters...)})
			}
		}
	}
	return nil
}

// sign gives the next council this voter's signature alone, and reports whether it may.
func (g *Group) sign(next *wire.Council) bool {
	if g.Forged != nil && g.Forged(g.Strand, g.Config.GetCouncils()) {
		return false
	}
	next.Signatures = []*wire.Signature{council.Sign(g.Key, g.Strand, next)}
	return true
}

func sameCouncil(a, b *wire.Council) bool {
	return council.Compare(a, b) == 0 && slices.Equal(council.Devices(a), council.Devices(b))
}

// endorse signs the leader's next council or, on the leader, collects a signature.
func (g *Group) endorse(from ids.Device, next *wire.Council) {
	current := g.council()
	switch {
	case !council.Follows(current, next) || !council.Has(current, from):
	case len(next.GetSignatures()) == 0:
		if from == g.device(g.leader) && g.sign(next) {
			g.post(from, link.Urgent, &wire.Peer{Endorse: next})
		}
	case g.endorsing != nil && sameCouncil(g.endorsing, next) && len(next.GetSignatures()) == 1:
		isSender := func(d ids.Device) bool { return d == from }
		if council.Signers(g.Strand, next, isSender) == 1 && council.Signers(g.Strand, g.endorsing, isSender) == 0 {
			g.endorsing.Signatures = append(g.endorsing.Signatures, next.GetSignatures()...)
		}
	}
}
