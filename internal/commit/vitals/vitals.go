// Package vitals tells whether another voter would lead a strand clearly faster than its leader does.
//
// While their strands have work, the voters' nodes ping one another in rounds. An answer says how its sender's disk and
// processor are doing, and the time that it takes shows everything else. One that doesn't come counts for as long as it
// has been awaited, so a slow node needn't help to be found out. Only pings of the same round are compared, and no
// figure is slow by itself: if all voters suffer alike, none is better.
//
// The package is passive. It takes messages and the time, and has no goroutine or timer.
package vitals

import (
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

const (
	// Life is how long the network should try to deliver a ping or its answer.
	Life = timing.Search
	// roundGap is the mean time between rounds at their most frequent. Each gap is drawn, so that rounds don't keep step with
	// a container's quota.
	roundGap = 100 * time.Millisecond
	// maxPanelsAtOnce bounds the pings of a node whose many strands have different voters.
	maxPanelsAtOnce = 32
)

// Node is what a Monitor needs of its node. The methods must not block, or call the Monitor.
type Node interface {
	// Vitals returns a new message with this node's figures, but for its lateness. Its speed is needed only if asked for.
	Vitals(withSpeed bool) *wire.Vitals
	// Lag is how long the work that is first in line has waited for a core.
	Lag() time.Duration
	// Route counts the packets that this node has sent to another.
	Route(to ids.Device) link.Count
	Send(to ids.Device, m *wire.Vitals)
	// StepAt asks for a call of [Monitor.Step].
	StepAt(time.Time)
}

// Monitor pings other nodes for all the strands of one. It is safe for concurrent use, and so are its panels.
type Monitor struct {
	self   ids.Device
	node   Node
	random func(time.Duration) time.Duration

	mu      sync.Mutex
	panels  map[string]*Panel // by their voters
	fellows map[ids.Device]*fellow
	// active holds each panel whose active field is set. stepAt is zero only if there is none.
	active []*Panel
	stepAt time.Time
	// late is by how much the last step, at stepped, missed its time.
	late     time.Duration
	stepped  time.Time
	arrears  arrears
	crowding crowding
	// burdened is when some voter's transactions were last seen to take long, or a surge to slow it. Either makes the voters' speeds matter.
	burdened time.Time
	// forgot is when old rounds were last dropped.
	forgot   time.Time
	lastPing uint64
}

// fellow is a node that is on some panel with this one.
type fellow struct {
	device ids.Device
	panels int
	// pings are the latest, oldest first, and answered is the latest that has an answer.
	pings    []*ping
	answered *ping
	// work is what this node sees it lead, and relieveAt when this node may next take some of that.
	work      Work
	relieveAt time.Time
}

type ping struct {
	id    uint64
	to    *fellow
	sent  time.Time
	route link.Count // as of then
	// answer is nil until it has come, after trip.
	answer *wire.Vitals
	trip   time.Duration
}

// New returns a Monitor with no panels. random returns a duration below the one that it is given.
func New(self ids.Device, node Node, random func(time.Duration) time.Duration) *Monitor {
	// Answers to an earlier run of the node must match no ping.
	return &Monitor{self: self, node: node, random: random, panels: map[string]*Panel{}, fellows: map[ids.Device]*fellow{}, lastPing: ids.Nonce() >> 1}
}

// Step sends the rounds that are due.
func (m *Monitor) Step(now time.Time) {
	for _, p := range m.step(now) {
		m.node.Send(p.to.device, &wire.Vitals{Ping: p.id})
	}
}

func (m *Monitor) step(now time.Time) (pings []*ping) {
	own, lag := m.node.Vitals(m.speedMatters(now)), m.node.Lag()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.stepAt.IsZero() || now.Before(m.stepAt) {
		return nil
	}
	m.late, m.stepped, m.stepAt = now.Sub(m.stepAt), now, time.Time{}
	own.LateUs = Micros(m.late)
	m.arrears.note(now, m.late)
	m.crowding.note(now, max(m.late, lag))
	m.noteBurden(now, own)
	m.forget(now)
	pingOnce := func(f *fellow) *ping {
		if len(f.pings) == 0 || !f.pings[len(f.pings)-1].sent.Equal(now) {
			m.lastPing++
			f.pings = withLatest(f.pings, &ping{id: m.lastPing, to: f, sent: now, route: m.node.Route(f.device)})
			pings = append(pings, f.pings[len(f.pings)-1])
		}
		return f.pings[len(f.pings)-1]
	}
	var served, waiting []*Panel
	for _, p := range m.active {
		switch {
		case len(served) == maxPanelsAtOnce:
			waiting = append(waiting, p)
		case p.takeRound(now):
			p.addRound(now, own, pingOnce)
			served = append(served, p) // its answers may call for another
		case p.awaitsAnswers(now) || !p.overdue.IsZero():
			waiting = append(waiting, p)
		default:
			p.active = false
		}
	}
	m.active = append(waiting, served...) //nolint:gocritic // those that have waited go first next time
	if len(m.active) > 0 {
		m.schedule(now)
	}
	return pings
}

// forget frees the rounds that no longer count, since a host may have a panel for each of thousands of strands.
func (m *Monitor) forget(now time.Time) {
	if now.Sub(m.forgot) < memory {
		return
	}
	m.forgot = now
	for _, p := range m.panels {
		p.rounds = slices.DeleteFunc(p.rounds, func(r *round) bool { return now.Sub(r.at) > memory })
	}
	for _, f := range m.fellows {
		f.pings = slices.DeleteFunc(f.pings, func(p *ping) bool { return now.Sub(p.sent) > memory })
	}
}

// schedule makes sure of another step. The caller holds the lock.
func (m *Monitor) schedule(now time.Time) {
	if m.stepAt.IsZero() {
		wait := roundGap/2 + m.random(roundGap) - now.Sub(m.stepped)
		m.stepAt = now.Add(max(wait, 0))
		m.node.StepAt(m.stepAt)
	}
}

// Receive takes a ping or an answer, and ignores one from any but a fellow voter.
func (m *Monitor) Receive(now time.Time, from ids.Device, v *wire.Vitals) {
	if late, crowding := m.receive(now, from, v); crowding != nil {
		own := m.node.Vitals(m.speedMatters(now))
		own.Answers, own.LateUs, own.Crowding = v.GetPing(), Micros(late), crowding
		m.node.Send(from, own)
	}
}

// receive returns the monitor's own figures, if they are asked for.
func (m *Monitor) receive(now time.Time, from ids.Device, v *wire.Vitals) (late time.Duration, crowding *wire.Crowding) {
	m.mu.Lock()
	defer m.mu.Unlock()
	f := m.fellows[from]
	if f == nil {
		return 0, nil
	}
	if v.GetPing() != 0 {
		if now.Sub(m.stepped) < 2*roundGap+m.late {
			late = m.late
		}
		return late, m.crowding.report(now)
	}
	i := slices.IndexFunc(f.pings, func(p *ping) bool { return p.id == v.GetAnswers() && p.answer == nil })
	if i < 0 {
		return 0, nil
	}
	p := f.pings[i]
	p.answer, p.trip = v, now.Sub(p.sent)
	if f.answered == nil || f.answered.sent.Before(p.sent) {
		f.answered = p
	}
	m.noteBurden(now, v)
	return 0, nil
}

func (m *Monitor) noteBurden(now time.Time, v *wire.Vitals) {
	if duration(v.GetWorkUs()) > leastGain {
		m.burdened = now
	}
}

func (m *Monitor) speedMatters(now time.Time) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return now.Sub(m.burdened) < time.Minute
}

// withLatest appends to a list that is no longer than a panel's rounds.
func withLatest[T any](list []T, latest T) []T {
	if len(list) == longSpan {
		list = slices.Delete(list, 0, 1)
	}
	return append(list, latest)
}

// Micros is a duration as [wire.Vitals] has it.
func Micros(d time.Duration) uint32 { return uint32(min(max(d, 0), time.Hour).Microseconds()) }

func duration(micros uint32) time.Duration { return time.Duration(micros) * time.Microsecond }
