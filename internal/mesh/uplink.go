package mesh

import (
	"context"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/relay"
	"github.com/strandline/strandline/internal/task"
)

const (
	// heartbeat is how often every relay is pinged, all together so that a phone's radio wakes once. It keeps NAT
	// mappings open, and spreads a dead relay's idle devices over this long as each notices in its turn.
	heartbeat = 15 * time.Second
	// glance is how often the clock is looked at. It uses no radio.
	glance = 3 * time.Second
	// oversleep is how far the wall clock must have run on alone to mean that the device slept.
	oversleep = 5 * time.Second
	// frozen is how long a process must have stood still to count as stopped by its system, rather than starved.
	frozen = 30 * time.Second
	// farewell is how long queued messages get to leave on the way down.
	farewell = 250 * time.Millisecond
	// pressingUrgency is what two or three urgent messages a second add up to.
	pressingUrgency = 40
)

// uplink is all of a Mesh that exists only while it is awake.
type uplink struct {
	*Mesh
	ctx      context.Context
	stop     context.CancelFunc
	instance uint64
	endpoint *leg.Endpoint
	spare    spare
	kicked   chan struct{}
	done     chan struct{}

	slowness fading
	twins    atomic.Uint64 // numbers the messages that are sent twice

	// urgency counts the urgent messages sent, and halves at each heartbeat.
	urgency atomic.Int64

	hub       atomic.Bool
	crowdedAt time.Time // when it last had a hub's number of sessions; only run touches it

	callsBack        *rate.Limiter
	strangerCalls    *rate.Limiter
	strangerSessions atomic.Int32
	// delivering is read-locked around calls to the handler, so that close can wait them out.
	delivering sync.RWMutex

	peersMu sync.RWMutex
	peers   map[ids.Device]*peer

	mu       sync.Mutex // also guards every station
	beats    int
	lookedUp map[[32]byte]time.Time // by secret
	stations map[relay.Address]*station
	tokens   map[string]struct{} // of the punches in progress
	directs  map[leg.Conn]struct{}
}

func newUplink(m *Mesh, port leg.Port) (up *uplink, err error) {
	up = &uplink{
		Mesh:          m,
		instance:      ids.Nonce(),
		kicked:        make(chan struct{}, 1),
		done:          make(chan struct{}),
		callsBack:     rate.NewLimiter(callsBackPerSecond, callsBackBurst),
		strangerCalls: rate.NewLimiter(strangerCallsPerSecond, strangerCallBurst),
		peers:         map[ids.Device]*peer{},
		stations:      map[relay.Address]*station{},
		lookedUp:      map[[32]byte]time.Time{},
		tokens:        map[string]struct{}{},
		directs:       map[leg.Conn]struct{}{},
	}
	up.ctx, up.stop = context.WithCancel(context.Background())
	port.Sent, port.Allowance = &up.spare.sent, up.allowance
	gate := leg.Gate{Room: up.isPunching, Name: up.expects, Accept: up.acceptDirect}
	if up.endpoint, err = leg.Listen(m.identity, port, gate); err != nil {
		up.stop()
		return nil, err
	}
	return up, nil
}

// kick makes run look at the stations soon. A nil uplink ignores it.
func (up *uplink) kick() {
	if up != nil {
		task.Notify(up.kicked)
	}
}

func (up *uplink) run() {
	defer close(up.done)
	timer := time.NewTimer(0)
	defer timer.Stop()
	// The first beat comes at a random moment, so that devices that started together don't beat together.
	last, nextBeat := time.Now(), time.Now().Add(rand.N(heartbeat))
	for planned := last; ; {
		select {
		case <-timer.C:
		case <-up.kicked:
		case <-up.ctx.Done():
			return
		}
		// A timer's goroutine jumps the scheduler's queue, in which those that read packets wait.
		late, yielded := max(time.Since(planned), 0), time.Now()
		runtime.Gosched()
		now := time.Now()
		up.noteLag(late + now.Sub(yielded))
		if slept(last, now) {
			up.doubtEverything()
		}
		last = now
		if !now.Before(nextBeat) {
			nextBeat = now.Add(heartbeat)
			up.beat(now)
		}
		next := earliest{now, now.Add(min(glance, nextBeat.Sub(now)))}
		up.settle(&next)
		planned = next.at
		timer.Reset(time.Until(planned))
	}
}

// slept judges two glances by the wall clock, since Go's monotonic clock stops while a machine sleeps.
func slept(last, now time.Time) bool {
	running := now.Sub(last)
	return now.Round(0).Sub(last.Round(0))-running > oversleep || running > frozen
}

// earliest collects the next moment at which something needs attention.
type earliest struct{ now, at time.Time }

// reached reports whether t has come, and otherwise remembers to come back then.
func (e *earliest) reached(t time.Time) bool {
	if !t.After(e.now) {
		return true
	}
	if t.Before(e.at) {
		e.at = t
	}
	return false
}

func (up *uplink) beat(now time.Time) {
	up.urgency.Add(-up.urgency.Load() / 2)
	up.mu.Lock()
	up.beats++
	for _, st := range up.stations {
		if st.ping(now, idleProbe); up.beats%echoBeats == 0 {
			st.testEcho()
		}
	}
	up.mu.Unlock()
	for _, p := range up.allPeers() {
		p.retireIfIdle(now)
	}
}

// doubtEverything forgets past failures, and trusts no path until it has answered again.
func (up *uplink) doubtEverything() {
	up.slowness.last.Store(nil)
	up.mu.Lock()
	for _, st := range up.stations {
		st.failingSince, st.failedAt, st.filing.notBefore = time.Time{}, time.Time{}, time.Time{}
		st.ping(time.Now(), changeProbe)
	}
	up.mu.Unlock()
	up.kick()
	for _, p := range up.allPeers() {
		p.startOver()
	}
}

func (up *uplink) send(to ids.Device, lane link.Lane, message []byte) bool {
	if lane == link.Urgent {
		up.spare.live.Store(true)
		up.urgency.Add(1)
	}
	for {
		p := up.findPeer(to)
		if p == nil {
			if to == up.keys.self || !up.directory.knows(to) {
				return false
			}
			p = up.peer(to)
		}
		if queued, retired := p.send(lane, message); !retired {
			return queued
		}
	}
}

// isPressed reports whether this device should pass a crowd at a relay's door, because others wait on it or it is in constant use.
func (up *uplink) isPressed() bool {
	return up.directory.stored() > 0 || up.urgency.Load() >= pressingUrgency
}

// findPeer returns nil if there is no such peer, or no uplink.
func (up *uplink) findPeer(device ids.Device) *peer {
	if up == nil {
		return nil
	}
	up.peersMu.RLock()
	defer up.peersMu.RUnlock()
	return up.peers[device]
}

func (up *uplink) peer(device ids.Device) *peer {
	up.peersMu.Lock()
	defer up.peersMu.Unlock()
	p := up.peers[device]
	if p == nil {
		p = &peer{up: up, id: device, used: time.Now()}
		up.peers[device] = p
	}
	return p
}

func (up *uplink) allPeers() []*peer {
	up.peersMu.RLock()
	defer up.peersMu.RUnlock()
	return slices.Collect(maps.Values(up.peers))
}

// eachSession calls fn under each session's lock.
func (up *uplink) eachSession(fn func(*session)) {
	for _, p := range up.allPeers() {
		p.mu.Lock()
		for _, s := range slices.Clone(p.sessions) {
			fn(s)
		}
		p.choose()
		p.mu.Unlock()
	}
}

func (up *uplink) deliver(from ids.Device, lane link.Lane, message []byte) {
	up.delivering.RLock()
	defer up.delivering.RUnlock()
	if up.ctx.Err() == nil {
		up.handler.Receive(from, lane, message)
	}
}

func (up *uplink) close() {
	up.flush()
	up.delivering.Lock()
	up.stop()
	up.delivering.Unlock()
	<-up.done
	up.mu.Lock()
	conns := up.connections()
	up.mu.Unlock()
	var closing sync.WaitGroup
	for _, conn := range conns {
		closing.Go(func() { conn.Close(0) })
	}
	closing.Wait()
	up.endpoint.Close()
}

// connections returns those to relays and to peers. The caller holds the lock.
func (up *uplink) connections() []leg.Conn {
	conns := slices.Collect(maps.Keys(up.directs))
	for _, st := range up.stations {
		if st.client != nil {
			conns = append(conns, st.client)
		}
	}
	return conns
}

// flush ends each working session once its queue is empty, and waits a moment for the other ends to follow suit.
func (up *uplink) flush() {
	for end := time.Now().Add(farewell); time.Now().Before(end); time.Sleep(2 * time.Millisecond) {
		waiting := false
		up.eachSession(func(s *session) {
			if !s.suspect && s.class != bulk {
				waiting = true
				if !s.hasWork() {
					s.finish()
				}
			}
		})
		if !waiting {
			return
		}
	}
}

// jitter returns between half and one and a half times d.
func jitter(d time.Duration) time.Duration { return d/2 + rand.N(d) }
