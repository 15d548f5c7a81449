package relay

import (
	"context"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/network/fairshare"
)

const (
	lobbyPlaces = 1024
	// handshakesPerSecond keeps TLS, which a stranger can ask for, to a tenth of a core.
	handshakesPerSecond = 300
)

// lobby holds the TCP connections that have yet to show the pass. Anyone can make those, so it shares its places and
// its handshakes equally among the networks that they come from.
type lobby struct {
	// pace serves its waiters in order, and unlike a rate.Limiter loses nothing to one that is evicted.
	pace *time.Ticker

	mu      sync.Mutex
	places  []*place // oldest first
	sources map[fairshare.Source]*source
}

// source is what one network has in the lobby.
type source struct {
	prefix fairshare.Source
	places int
	// turn is held by the one connection that waits for a handshake, so that sources take turns.
	turn chan struct{}
}

type place struct {
	lobby  *lobby
	source *source
	evict  func()
}

func newLobby() *lobby {
	return &lobby{pace: time.NewTicker(time.Second / handshakesPerSecond), sources: map[fairshare.Source]*source{}}
}

// enter always finds a place. If need be it evicts the oldest connection of the source that has the most.
func (l *lobby) enter(from netip.Addr, evict func()) (p *place, evicted bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	prefix := fairshare.SourceOf(from)
	if l.sources[prefix] == nil {
		l.sources[prefix] = &source{prefix: prefix, turn: make(chan struct{}, 1)}
	}
	p = &place{l, l.sources[prefix], evict}
	p.source.places++
	if l.places = append(l.places, p); len(l.places) <= lobbyPlaces {
		return p, false
	}
	oldest := slices.MaxFunc(l.places, func(a, b *place) int { return a.source.places - b.source.places })
	l.remove(oldest)
	oldest.evict()
	return p, true
}

func (l *lobby) remove(p *place) {
	if i := slices.Index(l.places, p); i >= 0 {
		l.places = slices.Delete(l.places, i, i+1)
		if p.source.places--; p.source.places == 0 {
			delete(l.sources, p.source.prefix)
		}
	}
}

// leave gives the place up, unless that has been done.
func (p *place) leave() {
	p.lobby.mu.Lock()
	defer p.lobby.mu.Unlock()
	p.lobby.remove(p)
}

// awaitTurn returns when the connection may have its handshake.
func (p *place) awaitTurn(ctx context.Context) error {
	select {
	case p.source.turn <- struct{}{}:
		defer func() { <-p.source.turn }()
	case <-ctx.Done():
	}
	select {
	case <-p.lobby.pace.C:
	case <-ctx.Done():
	}
	return ctx.Err()
}
