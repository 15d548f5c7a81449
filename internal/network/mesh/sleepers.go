package mesh

import (
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/session"
)

// A host hears from a hundred thousand phones, of which a few hundred are awake. A peer takes 8 kB in a dozen objects,
// which every collection must visit. So one that has gone to sleep is folded into one small object, and
// unfolded by its next packet or message. It keeps its session, and so wakes as quickly as before. See journal/transport-cost.md.

// A sleeper takes about sleeperBytes in the table, and all of them together get a part of the memory.
const sleeperBytes, sleepersPart = 640, 8

// sleepers holds the peers that are folded. A device is never both here and among the peers.
type sleepers struct {
	// mu is for those who read facts without the mesh's lock. Whoever changes byID holds both.
	mu      sync.Mutex
	byID    map[ids.Device]sleeper
	byIndex map[uint32]ids.Device
	// room bounds them.
	room int
}

// sleeper is what is kept of a peer. Its circuit's times are by the wall clock, in nanoseconds.
type sleeper struct {
	// route is too old to trust, but no search finds a device that has been removed, or that needs a forwarder.
	// It comes first because it has the only pointers, and the collector reads no further.
	route                      route
	session                    session.Folded
	began, activeAt            int64
	caller, confirmed, resumed bool

	flags session.Flags
	level level.Level
	stamp uint64
	delay time.Duration
	// heard and droppedAt are as in [facts].
	heard, droppedAt, bulkBytes int64
}

// fold puts a peer away if it has long had nothing to do. Voters and strangers stay as they are.
func (m *Mesh) fold(p *peer, now time.Time) {
	c := p.current
	busy := p.turn != turn{} || p.visit != nil || p.reception != nil || p.queue.Len(now) > 0 || len(p.circuits) > 1 || len(p.circuits) == 1 && c == nil
	if busy || now.Sub(p.usedAt) < timing.RouteIdle || !p.isSleeper() || !p.known() || p.is().voter {
		return
	}
	s := sleeper{
		flags: p.flags, level: level.Level(p.facts.level.Load()), stamp: p.stamp, delay: p.delay,
		heard: p.facts.heard.Load(), droppedAt: p.facts.dropped.Load(), bulkBytes: p.bulkBytes,
	}
	t := &m.sleepers
	if c != nil {
		var idle bool
		if s.session, idle = c.Fold(); !idle {
			return
		}
		s.route, s.began, s.activeAt = c.route, c.began.UnixNano(), c.activeAt.UnixNano()
		s.caller, s.confirmed, s.resumed = c.caller, c.confirmed, c.resumed
		t.byIndex[c.Index] = p.id
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	// To the one that makes room it is as if this device had restarted, which costs it a round trip when it wakes.
	for other := range t.byID {
		if len(t.byID) < t.room {
			break
		}
		t.take(other)
	}
	t.byID[p.id] = s
	m.forget(p)
}

// take removes a sleeper. The caller holds both locks.
func (t *sleepers) take(device ids.Device) (s sleeper, found bool) {
	if s, found = t.byID[device]; found && !s.session.IsZero() {
		delete(t.byIndex, s.session.Index)
	}
	delete(t.byID, device)
	return s, found
}

// unfold gives a new peer whatever was kept of it, and publishes it.
func (m *Mesh) unfold(p *peer) {
	t := &m.sleepers
	t.mu.Lock()
	defer t.mu.Unlock()
	defer m.facts.Store(p.id, p)
	s, found := t.take(p.id)
	if !found {
		return
	}
	s.tell(&p.facts)
	p.flags, p.stamp, p.delay, p.bulkBytes, p.heardAt = s.flags, s.stamp, s.delay, s.bulkBytes, p.facts.heard.get(m.began)
	if !s.session.IsZero() {
		c := &circuit{
			Session: s.session.Unfold(), peer: p, began: time.Unix(0, s.began), activeAt: time.Unix(0, s.activeAt),
			route: s.route, caller: s.caller, confirmed: s.confirmed, resumed: s.resumed,
		}
		p.current, p.circuits, m.peers.byIndex[c.Index], m.peers.byToken[c.Peer.Token] = c, []*circuit{c}, c, c
		if c.route.conn != 0 {
			m.peers.byRoute[c.route] = p
		}
	}
}

func (s *sleeper) tell(f *facts) {
	f.heard.Store(s.heard)
	f.dropped.Store(s.droppedAt)
	f.level.Store(uint32(s.level))
	f.delay.Store(int64(s.delay))
}

// find is [Mesh.peer] for a device that has been dealt with, and otherwise returns nil.
func (m *Mesh) find(device ids.Device) *peer {
	if p := m.peers.byID[device]; p != nil {
		return p
	}
	if _, asleep := m.sleepers.byID[device]; asleep {
		return m.peer(device, time.Now())
	}
	return nil
}

// circuitAt returns the circuit with an index, or nil.
func (m *Mesh) circuitAt(index uint32) *circuit {
	if c := m.peers.byIndex[index]; c != nil {
		return c
	}
	if device, asleep := m.sleepers.byIndex[index]; asleep {
		m.find(device)
	}
	return m.peers.byIndex[index]
}

// factsOfSleeper is for a device that is not among the published peers, or was not a moment ago.
func (m *Mesh) factsOfSleeper(device ids.Device) *facts {
	t := &m.sleepers
	t.mu.Lock()
	defer t.mu.Unlock()
	if s, asleep := t.byID[device]; asleep {
		f := &facts{copied: true}
		s.tell(f)
		return f
	}
	if p := m.published(device); p != nil {
		return &p.facts
	}
	return &noFacts
}

// expireSleepers erases the keys that have gone unused for too long, and forgets those who are in no circle any more.
func (m *Mesh) expireSleepers(now time.Time) {
	t, visited := &m.sleepers, 0
	for device, s := range t.byID {
		known := m.directory.knows(device)
		if !known || !s.session.IsZero() && now.Sub(time.Unix(0, s.activeAt)).Abs() > timing.SessionIdle {
			t.mu.Lock()
			if t.take(device); known {
				s.session, s.route = session.Folded{}, route{}
				t.byID[device] = s
			}
			t.mu.Unlock()
		}
		visited++
		m.giveWay(visited)
	}
}

// dropSleepers forgets them all.
func (m *Mesh) dropSleepers() {
	t := &m.sleepers
	t.mu.Lock()
	defer t.mu.Unlock()
	clear(t.byID)
	clear(t.byIndex)
}
