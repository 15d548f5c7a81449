package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

// The proposer's verdicts go by index and term, so a later tenure of that term must not be given the index.
func TestAWriteBehindAChangeOfSeatsWaitsForItAndKeepsItsIndex(t *testing.T) {
	for _, abandoned := range []bool{false, true} {
		runTrio(t, func(t *testing.T, c *trio) {
			leader, g := c.members[0], c.members[0].group
			c.lose.Store(int32(raftpb.MsgAppResp))
			change, _ := g.Propose(leader.tenure(), []byte("as if a change"))
			g.do(func() { g.changeIndex = change })
			index, err := g.Propose(leader.tenure(), []byte("held"))
			if abandoned {
				g.Abandon(leader.tenure())
			}
			if time.Sleep(beat); err != nil || leader.State().GetLastIndex() != change {
				t.Fatalf("the log ends at %d, and the change is at %d (%v)", leader.State().GetLastIndex(), change, err)
			}
			c.lose.Store(0)
			time.Sleep(3 * overdue)
			if next, err := g.Propose(leader.tenure(), []byte("next")); next != index+1 {
				t.Fatalf("entry %d is followed by %d (%v)", index, next, err)
			}
			if entries, _ := c.members[1].Entries(index, index+1, 0); string(entries[0].GetData()) != "held" {
				t.Error("its index has", entries[0])
			}
		})
	}
}
