package mesh

import (
	"context"
	"runtime"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/memory"
	"github.com/strandline/strandline/internal/basics/timing"
)

// peersAtOnce take well under a millisecond to visit.
const peersAtOnce = 256

// eachPeer lets go of the lock now and then, so it may miss a peer that is added meanwhile.
func (m *Mesh) eachPeer(visit func(*peer)) {
	visited := 0
	for _, p := range m.peers.byID {
		visit(p)
		visited++
		m.giveWay(visited)
	}
}

func (m *Mesh) giveWay(visited int) {
	if visited%peersAtOnce == 0 {
		m.mu.Unlock()
		runtime.Gosched()
		m.mu.Lock()
	}
}

// sweep forgets unused sessions and their keys, and folds a crowd's sleepers. It needs no timer of its own, since keepalives
// wake the device. Long walks are made in the background, or no packet would leave meanwhile.
func (m *Mesh) sweep(now time.Time) {
	t := &m.peers
	if len(t.byID) >= peersAtOnce && !now.Before(t.foldAt) {
		t.foldAt = now.Add(timing.RouteIdle / 2)
		m.background(func(context.Context) func(time.Time) {
			room := memory.Limit() / sleepersPart / sleeperBytes
			return func(now time.Time) { m.foldSleepers(now, int(room)) }
		})
	}
	if now.Before(t.sweepAt) {
		return
	}
	t.sweepAt, m.records.changed = now.Add(timing.BriefIdle/2), true
	if m.secrets.Keys.Expire(now) {
		m.saveSecrets()
	}
	if len(t.byID)+len(m.sleepers.byID) < peersAtOnce {
		m.sweepPeers(now)
	} else {
		m.background(func(context.Context) func(time.Time) { return m.sweepPeers })
	}
}

func (m *Mesh) foldSleepers(now time.Time, room int) {
	m.sleepers.room = room
	m.eachPeer(func(p *peer) { m.fold(p, now) })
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
	m.expireSleepers(now)
	t.members, m.counts.paths = members+len(m.sleepers.byIndex), paths
	t.strangers = slices.DeleteFunc(t.strangers, func(p *peer) bool { return t.byID[p.id] != p || p.known() })
	if m.hub != m.deservesHub() {
		m.rehome()
	}
}
