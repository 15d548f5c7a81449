package consensus

import (
	"crypto/ed25519"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/vitals"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/council"
)

// member is a Group's host in a trio.
type member struct {
	*trio
	*memoryLog
	group  *Group
	device ids.Device
	vitals *vitals.Monitor
	heard  sync.Map // times, by device
	// behind says that the group has halted in order to copy pages.
	behind atomic.Bool
	// blocked says that messages reach the node, but not the group.
	blocked atomic.Bool
}

// memoryLog starts after entry 1.
type memoryLog struct {
	hung atomic.Bool
	// syncTime is how long each sync takes.
	syncTime time.Duration

	mu      sync.Mutex
	hard    *raftpb.HardState
	entries []*raftpb.Entry // from index 1
	// base, unless 0, is the last entry that has been dropped.
	base, leaptTo uint64
	// added and durable are marks. waiting are the tasks to kick after the next sync, and syncer makes that.
	added, durable uint64
	waiting        []*loop.Task
	syncer         *task.Worker
}

func newMemoryLog() *memoryLog {
	m := &memoryLog{entries: []*raftpb.Entry{{Index: new(uint64(1)), Term: new(uint64(1))}}}
	m.syncer = task.NewWorker(m.sync)
	return m
}

type trio struct {
	members []*member
	config  *wire.Config
	// lose is the kind of Raft message that is being lost, if not 0.
	lose atomic.Int32
	// queue is how long the group's messages wait on their way, and sent counts them.
	queue, sent atomic.Int64
}

// runTrio gives a test three voters, of which the first leads.
func runTrio(t *testing.T, test func(t *testing.T, c *trio)) {
	bubble.Test(t, func(t *testing.T) {
		c := &trio{config: new(wire.Config)}
		var keys []ed25519.PrivateKey
		var devices []ids.Device
		for seat := range uint64(3) {
			_, key, _ := ed25519.GenerateKey(nil)
			m := &member{trio: c, device: ids.DeviceOf(key), memoryLog: newMemoryLog()}
			c.members, keys, devices = append(c.members, m), append(keys, key), append(devices, m.device)
			c.config.Seats = append(c.config.Seats, &wire.Seat{Id: seat + 1, Device: m.device[:], Voting: true})
		}
		c.config.Councils = []*wire.Council{council.New(0, 0, devices...)}
		for i, m := range c.members {
			turns := loop.New()
			defer turns.Close()
			var err error
			m.group, err = Open(Options{
				Key: keys[i], Seat: uint64(i + 1), Applied: 1, Config: c.config, Log: m, Host: m, NewTask: turns.NewTask,
				Liveness: NewLiveness(m), Vitals: m.monitor(turns), Elections: new(Elections), Logger: slog.New(slog.DiscardHandler),
			})
			if err != nil {
				t.Fatal(err)
			}
			m.group.SetStorage(map[ids.Device]uint64{devices[0]: 1, devices[1]: 2, devices[2]: 3})
			defer time.Sleep(time.Second) // for what is still in the network
			defer m.group.Close()
			defer m.hung.Store(false)
		}
		c.members[0].group.Wake()
		if time.Sleep(time.Second); !c.members[0].group.Status().Leading {
			t.Fatal("the only member that woke doesn't lead")
		}
		test(t, c)
	})
}

func (m *memoryLog) State() *wire.LogState {
	m.mu.Lock()
	defer m.mu.Unlock()
	base, last := m.entries[max(m.base, 1)-1], m.entries[len(m.entries)-1]
	return &wire.LogState{
		Term: m.hard.GetTerm(), Vote: m.hard.GetVote(),
		BaseIndex: base.GetIndex(), BaseTerm: base.GetTerm(), LeaptTo: m.leaptTo, LastIndex: last.GetIndex(), LastTerm: last.GetTerm(),
	}
}

func (m *memoryLog) Entries(lo, hi, _ uint64) ([]*raftpb.Entry, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if lo <= max(m.base, m.leaptTo) {
		return nil, raft.ErrCompacted
	}
	return slices.Clone(m.entries[lo-1 : hi-1]), nil
}

func (m *memoryLog) Term(index uint64) (uint64, error) {
	if state := m.State(); index == state.GetBaseIndex() && index > 1 {
		return state.GetBaseTerm(), nil
	}
	entries, err := m.Entries(index, index+1, 0)
	if err != nil {
		return 0, err
	}
	return entries[0].GetTerm(), nil
}

func (m *memoryLog) Add(entries []*raftpb.Entry, term, vote, commit uint64) uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.hard = &raftpb.HardState{Term: &term, Vote: &vote, Commit: &commit}
	if len(entries) > 0 {
		m.entries = append(m.entries[:entries[0].GetIndex()-1], entries...)
	}
	m.added++
	return m.added
}

// copyFrom stands for a copy of another's pages at an index. Later entries stay if they follow from that.
func (m *memoryLog) copyFrom(donor *memoryLog, index uint64) {
	if index > uint64(len(m.entries)) || m.entries[index-1].GetTerm() != donor.entries[index-1].GetTerm() {
		m.entries = slices.Clone(donor.entries[:index])
	}
	m.base = index
}

func (*memoryLog) Backlogged() bool { return false }

func (m *memoryLog) Flush(_ uint64, _ time.Duration, then *loop.Task) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.waiting = append(m.waiting, then)
	m.syncer.Kick()
}

func (m *memoryLog) sync() {
	m.mu.Lock()
	mark, waiting, takes := m.added, m.waiting, m.syncTime
	m.waiting = nil
	m.mu.Unlock()
	for time.Sleep(takes); m.hung.Load(); {
		time.Sleep(grid)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.durable = mark
	for _, then := range waiting {
		then.Kick()
	}
}

func (m *memoryLog) Durable() (uint64, error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.durable, nil
}

func (m *member) Post(out Message) {
	to, p := out.To, proto.CloneOf(out.Peer)
	message := new(raftpb.Message)
	if lose := m.lose.Load(); lose != 0 && proto.Unmarshal(p.GetRaft(), message) == nil && int32(message.GetType()) == lose {
		return
	}
	for _, other := range m.members {
		if other.device == to {
			m.sent.Add(1)
			time.AfterFunc(time.Millisecond+time.Duration(m.queue.Load()), func() {
				if other.hear(m.device); !other.blocked.Load() {
					other.group.Receive(m.device, p)
				}
			})
		}
	}
}

func (m *member) hear(from ids.Device) { m.heard.Store(from, time.Now()) }

func (m *member) Heard(d ids.Device) time.Time {
	at, _ := m.heard.Load(d)
	heard, _ := at.(time.Time)
	return heard
}

func (m *member) Delay(ids.Device) time.Duration { return 2 * time.Millisecond }

func (m *member) Apply([]*raftpb.Entry) (*wire.Config, error) { return m.config, nil }

func (*member) Lead(Tenure)                        {}
func (*member) Yield()                             {}
func (*member) Lonely()                            {}
func (*member) Takes([]*raftpb.Entry, uint64) bool { return true }
func (*member) DiskFull() bool                     { return false }
func (*member) Cramped(ids.Device) bool            { return false }
func (*member) Fit() bool                          { return true }

func (m *member) Halt(why Trouble, err error) {
	if why != Behind {
		panic(err)
	}
	m.behind.Store(true)
}

func (m *member) tenure() (t Tenure) {
	m.group.do(func() { t = m.group.tenure })
	return t
}

func TestLeaderWithAHungDiskKeepsTryingToHandOver(t *testing.T) {
	runTrio(t, func(t *testing.T, c *trio) {
		leader := c.members[0]
		leader.hung.Store(true)
		c.lose.Store(int32(raftpb.MsgTimeoutNow))
		if _, err := leader.group.Propose(leader.tenure(), []byte("x")); err != nil {
			t.Fatal(err)
		}
		time.Sleep(2 * hungAfter)
		c.lose.Store(0)
		time.Sleep(time.Second)
		if !c.members[1].group.Status().Leading && !c.members[2].group.Status().Leading {
			t.Fatal("nobody has taken over")
		}
	})
}

func TestChangeOfSeatsThatWasOverwrittenHoldsNothingUp(t *testing.T) {
	runTrio(t, func(t *testing.T, c *trio) {
		g := c.members[0].group
		g.do(func() { g.changeIndex = g.last + 100 }) // as proposed in an earlier term, far beyond what survived it
		g.Abandon(c.members[0].tenure())
		if time.Sleep(time.Second); g.Seated(ids.Device{1}) {
			t.Fatal("a change still counts as under way")
		}
	})
}
