package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
)

// A candidate that led before its term was durable could crash, win the same term again, and write other entries in it.
func TestCandidateLeadsOnlyOnceItsOwnVoteIsDurable(t *testing.T) {
	runTrio(t, func(t *testing.T, c *trio) {
		heir := c.members[1]
		before := heir.State().GetLastIndex()
		heir.hung.Store(true)
		g := c.members[0].group
		g.do(func() { g.transfer(heir.group.Seat) })
		time.Sleep(beat)
		if other := c.members[2].State(); other.GetVote() != heir.group.Seat || other.GetLastIndex() != before {
			t.Fatalf("while the candidate's disk hangs, a voter that had %d entries comes to %v", before, other)
		}
		heir.hung.Store(false)
		if time.Sleep(beat); c.leader() != heir {
			t.Fatal("the votes were lost while they waited")
		}
	})
}

func TestMemberThatLacksWhatItsLeaderLeaptOverCopiesPages(t *testing.T) {
	for _, lacks := range []uint64{0, 2} {
		runTrio(t, func(t *testing.T, c *trio) {
			leader, late := c.members[0], c.members[2]
			leaptTo := late.State().GetLastIndex() + lacks
			c.lose.Store(int32(raftpb.MsgApp))
			for range lacks + 1 {
				_, _ = leader.group.Propose(leader.tenure(), []byte("x"))
			}
			time.Sleep(beat)
			// The other follower has the entries, as it had to for the leader to be given a seat.
			entries, _ := leader.Entries(2, leaptTo+2, 0)
			leader.group.Receive(c.members[1].device, acknowledgement(c.members[1], leader, entries[len(entries)-1]))
			time.Sleep(beat)
			leader.mu.Lock()
			leader.leaptTo = leaptTo
			leader.mu.Unlock()
			c.members[1].group.Close()
			c.lose.Store(0)
			if time.Sleep(timing.Pursuit); !late.behind.Load() {
				t.Errorf("a member that lacks %d entries of a leap waits for them for ever", lacks)
			}
		})
	}
}

func acknowledgement(from, to *member, e *raftpb.Entry) *wire.Peer {
	return &wire.Peer{Raft: wire.Append(nil, &raftpb.Message{
		Type: raftpb.MsgAppResp.Enum(), From: &from.group.Seat, To: &to.group.Seat, Term: e.Term, Index: e.Index,
	})}
}
