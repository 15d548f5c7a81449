package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/network/wire"
)

// The trio's configuration never changes, so the seat is still there afterwards, as it is when an older leader adds it again.
func TestARemovalThatHasBeenAppliedNoLongerMakesALeaver(t *testing.T) {
	runTrio(t, func(t *testing.T, c *trio) {
		leader := c.members[0].group
		leader.do(func() {
			leader.extend(raftpb.EntryConfChange, wire.Append(nil, &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(3))}))
			leader.stir()
		})
		time.Sleep(time.Minute)
		for _, m := range c.members {
			m.group.do(func() {
				if m.group.Applied != m.group.last || m.group.isLeaversVote(rpc{kind: raftpb.MsgVoteResp, from: 3}) {
					t.Errorf("seat %d has applied %d of %d, and drops the votes of seat 3", m.group.Seat, m.group.Applied, m.group.last)
				}
			})
		}
	})
}

func TestHalfOfTheVotersPassForAMajorityOnlyWhileTheLogRemovesAnother(t *testing.T) {
	removes := func(seat uint64) *raftpb.Entry {
		change := &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &seat}
		return &raftpb.Entry{Index: new(uint64(2)), Term: new(uint64(1)), Type: raftpb.EntryConfChange.Enum(), Data: wire.Append(nil, change)}
	}
	for name, c := range map[string]struct {
		leaver, applied uint64
		passes          bool
	}{
		"another is leaving":          {4, 1, true},
		"one of the two is leaving":   {2, 1, false},
		"the removal is long applied": {4, 2, false},
	} {
		log := newMemoryLog()
		log.Add([]*raftpb.Entry{removes(c.leaver)}, 1, none, 1)
		g := &Group{Options: Options{Log: log, Applied: c.applied}, raftState: raftState{last: 2}}
		for seat := range uint64(4) {
			g.participants = append(g.participants, participant{seat: seat + 1, seated: true, votes: true})
		}
		func() {
			defer func() {
				if passed := recover() == nil; passed != c.passes {
					t.Errorf("%s: two of four pass: %v", name, passed)
				}
			}()
			g.assertMajority(func(p *participant) bool { return p.seat <= 2 })
		}()
	}
}
