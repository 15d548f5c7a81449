package consensus

import (
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// A candidate whose log removes a voter needs a majority of those who stay, though it doesn't know that the removal has committed.
//
// Raft alone asks only for a majority of the former voters. But a roll call doesn't ask a removed voter, which so never
// hears of a clone's claim. It and the clone's original could then elect a leader in a term that the clone and the third
// voter have given to another, and two logs would have different entries of one term and index.
//
// Whoever wins an election holds every commit, and so the last removal that committed before the roll call. By this rule
// it needs the vote of a device that was asked, which ignores the original. The rule costs no commit: a leader applies
// the removal before it serves, and from then on needs the same majority.
//
// Among four or more, that majority is also enough. So two of three go on though they never heard that a fourth had left.
// This is the rule of the Raft thesis, where a change counts from when it is logged. It is safe since a majority of those who
// stay meets every majority of the former voters, and since a leader commits in its own term before it proposes a change,
// which shuts out any rival change. The applied voters are the ones counted, so the leaver is made to second the candidate.
// Of two, the one that stays still needs the other: nobody else could know of its clone's claim.
//
// But here a promotion counts only once it is applied. One who has not heard that the fourth's has committed would need two of
// the three before, which needn't meet two of the three who stay. See [Group.shutOutFormerVoters].

// removal is the last entry of the log that takes a seat away, until that is applied. It may be zero once that is known
// to have committed, since Raft lets nobody stand before applying such a change.
type removal struct{ index, term, seat uint64 }

// note takes an entry that replaces the log from its index on.
func (r *removal) note(e *raftpb.Entry) {
	if e.GetIndex() <= r.index {
		*r = removal{}
	}
	if e.GetType() != raftpb.EntryConfChange {
		return
	}
	change := new(raftpb.ConfChange)
	if proto.Unmarshal(e.GetData(), change) == nil && change.GetType() == raftpb.ConfChangeRemoveNode {
		*r = removal{e.GetIndex(), e.GetTerm(), change.GetNodeId()}
	}
}

// isLeaversVote reports whether a message is a vote that must not count, which may be this member's own.
// Among an even number of voters it may, since any majority of them includes one of those who stay.
func (g *Group) isLeaversVote(m rpc) bool {
	isVote := m.kind == raftpb.MsgPreVoteResp || m.kind == raftpb.MsgVoteResp
	return isVote && !m.reject && m.from == g.removal.seat && g.voters()%2 == 1
}

// seconds reports whether a seat is a leaver that counts for this member, until that has applied an earlier leader's removal of it.
func (g *Group) seconds(seat uint64) bool {
	inherited := !g.isLeader() || g.removal.term < g.term
	return seat == g.removal.seat && seat != g.Seat && inherited && g.leaversSecond() && g.votes(seat)
}

// leaversSecond reports whether a removal would let fewer than a majority of the present voters go on.
func (g *Group) leaversSecond() bool { return g.voters()%2 == 0 && g.voters() > 2 }

// mayProposeRemoval reports whether a leader may take a voter's seat away now. If not, it works towards that.
func (g *Group) mayProposeRemoval() bool { return !g.leaversSecond() || g.shutOutFormerVoters() }

// shutOutFormerVoters precedes such a removal. It reports whether an entry has committed that was proposed under the present
// seats, and sees to it that one will. Whoever holds that entry has saved, with it, that those seats are committed. Whoever
// lacks it is refused by most of them, and so by some voter in each majority of the seats before.
//
// An endorsement shows less: its signer may forget what it had applied, and would vote for one who never knew.
func (g *Group) shutOutFormerVoters() (done bool) {
	if g.last == g.reseatedAt {
		g.extend(raftpb.EntryNormal, nil)
	}
	return g.commit > g.reseatedAt
}

// assertMajority precedes the winning of an election and each commit. It counts again, without the group's note of a removal:
// most voters must have agreed, or else most of those whom an unapplied entry of the log leaves. A panic halts only this group.
func (g *Group) assertMajority(agrees func(*participant) bool) {
	most := func(but uint64) bool {
		agreed, all := 0, 0
		for p := range g.seated {
			if p.votes && p.seat != but {
				if all++; agrees(p) {
					agreed++
				}
			}
		}
		return 2*agreed > all
	}
	if most(none) {
		return
	}
	var logged removal
	if err := g.eachEntry(g.Applied+1, g.last, logged.note); err != nil || !most(logged.seat) {
		panic("consensus: a minority of the voters was taken for a majority")
	}
}
