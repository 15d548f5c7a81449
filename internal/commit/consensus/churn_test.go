package consensus

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/wire"
)

// The rules for leavers are not etcd's library's, so it can't be their oracle. This checks what they are for: that no term has
// two leaders and no index two commits, while seats come and go, logs are compacted, and crashes undo applying.

// churner is a member with what a crash would leave of it.
type churner struct {
	*member
	synced struct {
		hard    *raftpb.HardState
		entries []*raftpb.Entry
	}
	// checkpoint is the index at which it starts again, and config the configuration there.
	checkpoint uint64
	config     *wire.Config
}

// State has the commit index, as the real log's does.
func (c *churner) State() *wire.LogState {
	state := c.member.State()
	state.Commit = c.hard.GetCommit()
	return state
}

type churn struct {
	*testing.T
	random  *rand.Rand
	members []*churner
	network [][]byte
	// side gives each member's side of a partition.
	side               []bool
	leaders, committed map[uint64]uint64
	seen               map[string]int
}

func TestNoCommitIsLostWhileSeatsComeAndGo(t *testing.T) {
	t.Parallel()
	seen := map[string]int{}
	for seed := range uint64(700) {
		if seed >= 400 {
			seed += 800 // 1432 is the first to need [Group.shutOutFormerVoters]
		}
		c := &churn{T: t, random: rand.New(rand.NewPCG(seed, 2)), leaders: map[uint64]uint64{}, committed: map[uint64]uint64{}, seen: seen}
		config := new(wire.Config)
		for seat := range 2 + seed%4 {
			config = changed(config, &raftpb.ConfChange{Type: raftpb.ConfChangeAddNode.Enum(), NodeId: new(seat + 1)})
		}
		c.side = make([]bool, 5)
		for seat := range uint64(len(c.side)) {
			m := &churner{member: &member{trio: new(trio), memoryLog: newMemoryLog(), device: ids.Device{byte(seat + 1)}}, checkpoint: 1, config: config}
			c.members = append(c.members, m)
			c.open(m, seat+1)
			m.sync()
		}
		for step := range 6000 {
			if c.check(c.act()); t.Failed() {
				t.Fatalf("with seed %d, at step %d", seed, step)
			}
		}
	}
	for _, event := range []string{"elected beside a leaver", "seconded", "copied", "ConfChangeAddNode", "ConfChangeRemoveNode"} {
		if seen[event] < 10 {
			t.Errorf("too little was tried: %v", seen)
		}
	}
	t.Log(seen)
}

func (c *churn) open(m *churner, seat uint64) {
	if err := m.openIdle(seat, m.checkpoint, m.config, m); err != nil {
		c.Fatal(err)
	}
}

func (c *churner) sync() {
	c.synced.hard, c.synced.entries = c.hard, slices.Clone(c.entries)
	writes := c.group.unsynced
	c.group.unsynced = nil
	for _, w := range writes {
		if w.promise.to != none {
			c.group.keep(w.promise)
		}
	}
}

func (c *churn) act() *churner {
	if len(c.network) > 0 && c.random.IntN(10) < 6 {
		return c.deliver()
	}
	m := c.members[c.random.IntN(len(c.members))]
	switch g, chance := m.group, c.random.IntN(200); {
	case chance < 2:
		for i := range c.side {
			c.side[i] = chance == 0 && c.random.IntN(2) == 0
		}
	case chance < 8:
		g.loseLeader(Vacant)
		g.campaign(false)
	case chance < 11:
		m.hard, m.entries = m.synced.hard, slices.Clone(m.synced.entries)
		c.open(m, g.Seat)
	case chance < 14:
		m.checkpoint, m.config, m.base = g.Applied, g.Config, g.Applied
		m.sync()
	case chance < 70:
		c.apply(m)
	case chance < 120 && g.isLeader():
		c.actAsLeader(g)
	default:
		m.sync()
	}
	return m
}

func (c *churn) deliver() *churner {
	i := c.random.IntN(min(len(c.network), 1+c.random.IntN(8)))
	message, entries, _ := decodeRPC(c.network[i])
	c.network = slices.Delete(c.network, i, i+1)
	from, m := c.members[message.from-1], c.members[message.to-1]
	switch g := m.group; {
	case c.side[message.from-1] != c.side[message.to-1], c.random.IntN(20) == 0:
	case message.kind == raftpb.MsgSnap && from.checkpoint > g.commit:
		c.seen["copied"]++
		m.copyFrom(from.memoryLog, from.checkpoint)
		m.checkpoint, m.config = from.checkpoint, from.config
		c.open(m, g.Seat)
		m.sync()
	case message.kind == raftpb.MsgPreVote: // whose veto goes by the clock
		g.obey(message, nil)
	case message.kind != raftpb.MsgSnap:
		g.screen(message, entries)
	}
	return m
}

// actAsLeader may take any step that [Group.arrangeSeats] could, whoever is there.
func (c *churn) actAsLeader(g *Group) {
	seat := 1 + c.random.Uint64N(uint64(len(c.members)))
	switch chance := c.random.IntN(10); {
	case chance < 3 || g.Applied < max(g.changeIndex, g.firstOwn):
		for p := range g.others {
			g.heartbeat(p.seat)
		}
	case chance < 4:
		g.extend(raftpb.EntryNormal, fmt.Append(nil, c.random.Uint32()))
	case seat != g.Seat:
		change := &raftpb.ConfChange{Type: raftpb.ConfChangeAddLearnerNode.Enum(), NodeId: &seat}
		if g.votes(seat) {
			if change.Type = raftpb.ConfChangeRemoveNode.Enum(); !g.mayProposeRemoval() {
				return
			}
		} else if g.isSeated(seat) {
			change.Type = raftpb.ConfChangeAddNode.Enum()
		}
		g.changeIndex = g.last + 1
		g.extend(raftpb.EntryConfChange, wire.Append(nil, change))
	}
}

func (c *churn) apply(m *churner) {
	g := m.group
	if g.Applied == g.commit {
		return
	}
	e := m.entries[g.Applied]
	if g.Applied++; g.removal.index <= g.Applied {
		g.removal = removal{}
	}
	if change := new(raftpb.ConfChange); e.GetType() == raftpb.EntryConfChange && proto.Unmarshal(e.GetData(), change) == nil {
		c.seen[change.GetType().String()]++
		g.reconfigure(changed(g.Config, change))
	}
}

// check sends what a member has said, and holds it to what the others have done.
func (c *churn) check(m *churner) {
	g := m.group
	if g.saveVote(); g.halted {
		c.Errorf("member %d has halted", g.Seat)
	}
	if g.untold != nil {
		for _, e := range g.untold.effects {
			if e.rpc.to != none {
				c.network = append(c.network, e.rpc.appendTo(nil, e.entries))
			}
		}
		g.untold = nil
	}
	if other, known := c.leaders[g.term]; g.isLeader() && known && other != g.Seat {
		c.Errorf("members %d and %d lead in term %d", other, g.Seat, g.term)
	} else if g.isLeader() && !known {
		if c.leaders[g.term] = g.Seat; g.votes(g.removal.seat) {
			c.seen[map[bool]string{false: "elected beside a leaver", true: "seconded"}[g.seconds(g.removal.seat)]]++
		}
	}
	for _, e := range m.entries[m.checkpoint-1 : g.commit] {
		if term, known := c.committed[e.GetIndex()]; known && term != e.GetTerm() {
			c.Errorf("entry %d has committed in terms %d and %d", e.GetIndex(), term, e.GetTerm())
		}
		c.committed[e.GetIndex()] = e.GetTerm()
	}
}
