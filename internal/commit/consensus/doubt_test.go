package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

func TestAFenceDeposesALeaderAndAPreVoteFromBeyondItIsFollowedFirst(t *testing.T) {
	runTrio(t, func(t *testing.T, c *trio) {
		time.Sleep(time.Minute)
		leader, missed := c.members[0].group, c.members[1].group
		before := leader.Status().Term
		if !leader.Fence(before + 5) {
			t.Fatal("the group has halted")
		}
		fenced := leader.Status()
		if fenced.Leading || fenced.Term != before+5+FenceGap || leader.Log.State().GetTerm() != fenced.Term {
			t.Errorf("from term %d it has gone to %+v", before, fenced)
		}
		for _, term := range []uint64{before + FenceGap/2, fenced.Term + 1} {
			missed.do(func() {
				missed.obey(rpc{kind: raftpb.MsgPreVote, from: leader.Seat, to: missed.Seat, term: term, at: missed.end()}, nil)
				if hasFollowed := missed.term != before; missed.halted || hasFollowed != (term > fenced.Term) {
					t.Errorf("a pre-vote for term %d leaves it in %d", term, missed.term)
				}
			})
		}
		if missed.Status().Term != fenced.Term {
			t.Error("it has not passed the fence")
		}
	})
}
