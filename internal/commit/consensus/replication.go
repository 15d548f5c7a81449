package consensus

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"
)

const (
	// An append has one entry, and otherwise at most maxAppendBytes.
	maxAppendBytes = 256 << 10
	// A member is sent no more entries while so many appends, or so many bytes, are unacknowledged.
	maxFlights, maxFlightBytes = 512, 8 << 20
)

// progress is what a leader knows of one member's log. match < next <= the leader's last index + 1.
type progress struct {
	// match is how far the member's log is durably the same as the leader's, and next is the next index to send it.
	match, next uint64
	// toldCommit is the commit index of the last append, unless that may have been refused.
	toldCommit uint64
	// flights are the appends with entries that it has not acknowledged, oldest first. They hold flying bytes.
	flights []flight
	flying  int
	// probing says that next is a guess, so that one append at a time is sent, and none counts as a flight.
	probing bool
	// paused says that no append is sent before the member's next answer, and answered that there has been one in this term.
	paused, answered bool
}

type flight struct {
	last  uint64
	bytes int
}

func (p *progress) saturated() bool {
	return len(p.flights) >= maxFlights || p.flying >= maxFlightBytes
}

// restartAt forgets what is on its way.
func (p *progress) restartAt(next uint64, probing bool) {
	next = max(next, p.match+1)
	*p = progress{match: p.match, next: next, toldCommit: min(p.toldCommit, next-1), probing: probing, answered: p.answered}
}

func (p *progress) sent(entries []*raftpb.Entry) {
	if len(entries) > 0 && !p.probing {
		p.next += uint64(len(entries))
		p.flights = append(p.flights, flight{p.next - 1, dataBytes(entries)})
		p.flying += dataBytes(entries)
	}
	p.paused = p.saturated() || p.probing && len(entries) > 0
}

// reached takes an acknowledgement, and reports whether it was news.
func (p *progress) reached(index uint64) bool {
	if index < p.match || index == p.match && !p.probing {
		return false
	}
	if p.match, p.next, p.paused = index, max(p.next, index+1), false; p.probing {
		p.restartAt(index+1, false)
	}
	landed := 0
	for ; landed < len(p.flights) && p.flights[landed].last <= index; landed++ {
		p.flying -= p.flights[landed].bytes
	}
	p.flights = dropFirst(p.flights, landed)
	return true
}

// dropFirst shortens a queue. An empty one keeps only the room that a quiet strand needs.
func dropFirst[T any](queue []T, n int) []T {
	if n == len(queue) && cap(queue) > 4 {
		return nil
	}
	return slices.Delete(queue, 0, n)
}

func dataBytes(entries []*raftpb.Entry) (n int) {
	for _, e := range entries {
		n += len(e.GetData())
	}
	return n
}

// lead follows an election that this member has won. Its first entry is empty, and commits all before it.
func (g *Group) lead() {
	g.become(asLeader, g.Seat)
	for p := range g.seated {
		if p.progress = (progress{next: g.last + 1, probing: true}); p.seat == g.Seat {
			p.match, p.probing = g.last, false // its own vote has waited for these to be durable
		}
	}
	g.firstOwn, g.barrier, g.suspect = g.last+1, g.last+1, none
	g.endCandidacy()
	g.extend(raftpb.EntryNormal, nil)
}

// extend has a leader add an entry to its log, and send it.
func (g *Group) extend(kind raftpb.EntryType, data []byte) {
	entries := oneEntry(kind, Position{g.term, g.last + 1}, data)
	g.stir()
	g.save(entries)
	g.appendToAll(entries)
	own := g.rpcTo(g.Seat, raftpb.MsgAppResp)
	own.at.Index = g.last
	g.promise(own)
}

// appendToAll sends each member the commit index, with what it lacks. newest is the log's last entry, if that is at hand.
func (g *Group) appendToAll(newest []*raftpb.Entry) {
	for p := range g.others {
		g.appendTo(p, newest)
	}
}

// appendTo sends a member one append, unless that must wait.
func (g *Group) appendTo(p *participant, newest []*raftpb.Entry) {
	if p.paused {
		return
	}
	m := g.rpcTo(p.seat, raftpb.MsgApp)
	m.at.Index, m.commit = p.next-1, g.commit
	var entries []*raftpb.Entry
	var held bool
	switch m.at.Term, held = g.termAt(m.at.Index); {
	case !held || p.next > g.last || p.saturated():
	case p.next == g.last && newest != nil:
		entries = newest
	default:
		var err error
		if entries, err = g.Log.Entries(p.next, g.last+1, maxAppendBytes); err != nil && !isAbsent(err) {
			p.paused = true
			g.haltUnread(err)
			return
		}
		held = err == nil
	}
	if !held {
		g.sendToCopy(p)
		return
	}
	p.sent(entries)
	if p.toldCommit = g.commit; !g.holdsBack(p, m, entries) {
		g.transmit(m, entries)
	}
}

// sendLacking sends a member the entries that it has not been sent, as far as it may be.
func (g *Group) sendLacking(p *participant) {
	for sent := uint64(0); sent != p.next && p.next <= g.last && !p.paused && !p.saturated(); {
		sent = p.next
		g.appendTo(p, nil)
	}
}

// sendToCopy tells a member the first index from which the log could bring it on, and asks after that until it is back.
// If this device was fed leaps before it voted, that is the first whole entry after them.
func (g *Group) sendToCopy(p *participant) {
	if !p.answered {
		return
	}
	m, saved := g.rpcTo(p.seat, raftpb.MsgSnap), g.Log.State()
	if m.at.Index = saved.GetBaseIndex(); saved.GetLeaptTo() > m.at.Index {
		m.at.Index = saved.GetLeaptTo() + 1
	}
	p.restartAt(m.at.Index+1, true)
	p.paused = true
	g.transmit(m, nil)
}

// takeAnswer takes a member's answer, in this term, to an append or a heartbeat.
func (g *Group) takeAnswer(m rpc) {
	p := g.participant(m.from)
	if !g.isLeader() || m.at.Index > g.last {
		return
	}
	switch p.answered = true; {
	case m.kind == raftpb.MsgHeartbeatResp: // anything before it may have been lost
		if p.paused = false; p.match < g.last || p.probing {
			g.appendTo(p, nil)
		}
	case m.reject:
		g.takeRefusal(p, m)
	case p.reached(m.at.Index):
		if !g.commitIfHeld() && p.seat != g.Seat && p.toldCommit < min(g.commit, p.next-1) {
			g.appendTo(p, nil)
		}
		if p.seat != g.Seat {
			g.sendLacking(p)
		}
		if g.handingOver && p.seat == g.heir && p.match == g.last {
			g.transmit(g.rpcTo(p.seat, raftpb.MsgTimeoutNow), nil)
		}
	}
}

// takeRefusal tries an earlier index, unless the refusal is of an append that has been superseded.
func (g *Group) takeRefusal(p *participant, m rpc) {
	switch {
	case !p.probing && m.at.Index > p.match:
		p.restartAt(p.match+1, true)
	case p.probing && m.at.Index == p.next-1:
		shared := min(m.hint, m.at.Index)
		if m.at.Term != 0 {
			shared = g.lastUpTo(Position{m.at.Term, shared}).Index
		}
		p.restartAt(min(m.at.Index, shared+1), true)
	default:
		return
	}
	g.appendTo(p, nil)
}

// commitIfHeld commits as far as a majority holds the log, tells every member, and reports whether that was any further.
// Only an entry of this term commits by being counted: a later leader could still replace an older one that a majority holds.
func (g *Group) commitIfHeld() bool {
	held := g.commit
	for p := range g.seated {
		if p.match > held && p.match >= g.firstOwn && g.majority(func(other *participant) bool { return other.match >= p.match }) {
			held = p.match
		}
	}
	if held == g.commit {
		return false
	}
	g.assertMajority(func(p *participant) bool { return p.match >= held })
	g.commitTo(held)
	g.appendToAll(nil)
	return true
}

// reseated follows a leader's applying of a change of seats.
func (g *Group) reseated() {
	if !g.votes(g.Seat) {
		g.follow(g.term, none)
		return
	}
	if g.reseatedAt = g.last; !g.commitIfHeld() {
		for p := range g.others {
			g.sendLacking(p)
		}
	}
	g.handingOver = g.handingOver && g.votes(g.heir)
}

// transfer has a voter stand at once, as soon as it holds the whole log. Meanwhile nothing is added to that.
func (g *Group) transfer(heir uint64) {
	asked := g.handingOver && g.heir == heir
	g.handingOver, g.heir, g.handedOver = true, heir, g.now
	g.endTenure()
	g.lookAt(g.handedOver.Add(g.overdueFrom(heir) / 2))
	switch p := g.participant(heir); {
	case asked:
	case p.match == g.last:
		g.transmit(g.rpcTo(heir, raftpb.MsgTimeoutNow), nil)
	default:
		g.appendTo(p, nil)
	}
}
