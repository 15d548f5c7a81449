package mesh

import (
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/memory"
	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	// peersAtOnce take well under a millisecond to visit. A host has a hundred thousand.
	peersAtOnce = 256
	// A peer with one session takes about peerBytes. Those that have gone to sleep get a part of the memory.
	peerBytes, sleepersPart = 8 << 10, 8
)

// eachPeer lets go of the lock now and then, so it may miss a peer that is added meanwhile.
func (m *Mesh) eachPeer(visit func(*peer)) {
	visited := 0
	for _, p := range m.peers.byID {
		visit(p)
		if visited++; visited%peersAtOnce == 0 {
			m.mu.Unlock()
			runtime.Gosched()
			m.mu.Lock()
		}
	}
}

// sweep forgets unused sessions and their keys. It needs no timer of its own, since keepalives wake the device.
func (m *Mesh) sweep(now time.Time) {
	if now.Before(m.peers.sweepAt) {
		return
	}
	m.peers.sweepAt, m.records.changed = now.Add(timing.BriefIdle/2), true
	if m.secrets.Keys.Expire(now) {
		m.saveSecrets()
	}
	if len(m.peers.byID) < peersAtOnce {
		m.sweepPeers(now)
		return
	}
	m.background(func(context.Context) func(time.Time) { // or no packet would leave meanwhile
		room := memory.Limit() / sleepersPart / peerBytes
		return func(now time.Time) {
			m.forgetSleepers(now, room)
			m.sweepPeers(now)
		}
	})
}

func (m *Mesh) sweepPeers(now time.Time) {
	t, members, paths := &m.peers, 0, pathCounts{}
	m.eachPeer(func(p *peer) {
		known := p.known()
		for _, c := range slices.Clone(p.circuits) {
			if idle := c.idle(now); idle > timing.SessionIdle || idle > timing.BriefIdle && (!known || c.isReplaced()) {
				c.close()
			}
		}
		paths.add(p, now)
		if m.charge(p); known && (len(p.circuits) > 0 || p.reception != nil) {
			members++
		} else if !known && len(p.circuits) == 0 && now.Sub(p.usedAt) > timing.BriefIdle {
			m.forget(p)
		}
	})
	t.members, m.counts.paths = members, paths
	t.strangers = slices.DeleteFunc(t.strangers, func(p *peer) bool { return t.byID[p.id] != p || p.known() })
	if m.hub != m.deservesHub() {
		m.rehome()
	}
}

// forgetSleepers keeps those that were used last. To one of the others it is as if this device had restarted,
// which costs it a round trip when it wakes.
func (m *Mesh) forgetSleepers(now time.Time, room int64) {
	if int64(len(m.peers.byID)) <= room {
		return
	}
	unused := func(p *peer) time.Duration {
		if !p.isSleeper() || p.is().voter {
			return 0
		}
		return now.Sub(p.usedAt)
	}
	var spans []time.Duration
	m.eachPeer(func(p *peer) { spans = append(spans, unused(p)) })
	if int64(len(spans)) <= room {
		return
	}
	m.mu.Unlock()
	slices.Sort(spans)
	m.mu.Lock()
	longest := max(spans[room], timing.RouteIdle)
	m.eachPeer(func(p *peer) {
		if unused(p) >= longest {
			m.forget(p)
		}
	})
}
