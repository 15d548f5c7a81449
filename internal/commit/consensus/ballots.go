package consensus

import "go.etcd.io/raft/v3/raftpb"

// ballot is a voter's answer to this member's present candidacy.
type ballot uint8

const (
	unanswered ballot = iota
	granted
	refused
)

// campaign has this member stand for the next term. Unless it has been chosen, it first asks whether it would win.
func (g *Group) campaign(chosen bool) {
	if g.isLeader() || !g.votes(g.Seat) || g.owesChangeOfSeats() {
		return
	}
	if chosen {
		g.canvass(asCandidate, true)
	} else {
		g.canvass(asPreCandidate, false)
	}
}

// owesChangeOfSeats reports whether one has committed and is not applied. The voters that this member knows could then be
// two changes old, and a majority of them need not meet one of today's.
func (g *Group) owesChangeOfSeats() (owes bool) {
	err := g.eachEntry(g.Applied+1, g.commit, func(e *raftpb.Entry) { owes = owes || e.GetType() != raftpb.EntryNormal })
	if err != nil {
		g.haltUnread(err)
	}
	return owes || err != nil
}

// canvass asks every voter for its vote or pre-vote.
func (g *Group) canvass(as role, chosen bool) {
	request := rpc{kind: raftpb.MsgPreVote, chosen: chosen, from: g.Seat, term: g.term + 1, at: g.end()}
	if as == asCandidate {
		g.beginTerm(request.term)
		g.vote, request.kind = g.Seat, raftpb.MsgVote
	}
	g.become(as, none)
	for p := range g.seated {
		if p.ballot, request.to = unanswered, p.seat; p.votes && p.seat != g.Seat {
			g.transmit(request, nil)
		}
	}
	g.promise(rpc{kind: answerTo(request.kind), to: g.Seat, from: g.Seat, term: request.term})
}

func answerTo(request raftpb.MessageType) raftpb.MessageType {
	if request == raftpb.MsgVote {
		return raftpb.MsgVoteResp
	}
	return raftpb.MsgPreVoteResp
}

// answerCandidate gives one vote in a term, and only to a log that is as good as this member's. A pre-vote binds it to nothing.
func (g *Group) answerCandidate(m rpc) {
	free := m.term > g.term || g.vote == m.from || g.vote == none && g.leader == none
	answer := g.rpcTo(m.from, answerTo(m.kind))
	if answer.reject = !free || m.at.Before(g.end()); !answer.reject {
		answer.term = m.term
		if m.kind == raftpb.MsgVote && g.vote != m.from {
			g.vote, g.unsaved = m.from, true
		}
	}
	g.promise(answer)
}

// countBallot takes each voter's first answer, and ends a candidacy that is won or can't be.
func (g *Group) countBallot(m rpc) {
	p := g.participant(m.from)
	if g.role == asFollower || g.isLeader() || (g.role == asCandidate) != (m.kind == raftpb.MsgVoteResp) {
		return
	}
	if p.ballot == unanswered {
		if p.ballot = granted; m.reject {
			p.ballot = refused
		}
	}
	grants := func(p *participant) bool { return p.ballot == granted }
	won := g.majority(grants)
	switch {
	case won && g.role == asPreCandidate:
		g.canvass(asCandidate, false)
	case won:
		g.assertMajority(grants)
		g.lead()
	case !g.majority(func(p *participant) bool { return p.ballot != refused }):
		g.follow(g.term, none)
	}
}
