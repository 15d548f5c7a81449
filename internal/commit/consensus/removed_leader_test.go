package consensus

import (
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// removingHost is a member whose configuration becomes after once it applies a change of seats.
type removingHost struct {
	*member
	now, after *wire.Config
}

func (h *removingHost) Apply(entries []*raftpb.Entry) (*wire.Config, error) {
	for _, e := range entries {
		if e.GetType() == raftpb.EntryConfChange {
			h.now = h.after
		}
	}
	return h.now, nil
}

// Post loses what a device with no seat says outside Raft, which its fellows' nodes ignore.
func (h *removingHost) Post(out Message) {
	if h.member != h.members[0] || !out.Peer.GetNotLeading() {
		h.member.Post(out)
	}
}

// A voter whose removal is in its log can win an election, and so commit that itself. Its node is still heard afterwards.
func TestALeaderThatCommitsItsOwnRemovalIsReplacedAtOnce(t *testing.T) {
	runTrio(t, func(t *testing.T, c *trio) {
		leaver, rest := c.members[0], c.members[1:]
		after := &wire.Config{Seats: c.config.GetSeats()[1:], Councils: []*wire.Council{council.New(0, 1, rest[0].device, rest[1].device)}}
		for _, m := range c.members {
			m.group.SetStorage(nil)
			m.group.do(func() { m.group.Host = &removingHost{m, c.config, after} })
		}
		leaver.group.do(func() {
			leaver.group.extend(raftpb.EntryConfChange, wire.Append(nil, &raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: new(uint64(1))}))
		})
		for began := time.Now(); !rest[0].group.Status().Leading && !rest[1].group.Status().Leading; time.Sleep(10 * time.Millisecond) {
			if time.Since(began) > time.Second {
				t.Fatal("nobody has taken over")
			}
			for _, m := range rest {
				m.hear(leaver.device)
				m.group.Wake()
			}
		}
	})
}
