package relay

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/hop"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/timing"
)

const (
	// Devices also connect just to call, so the relay takes more connections than reservations.
	connectionsPerReservation = 3
	// leastConnections keeps a relay with few reservations useful to their many callers.
	leastConnections = 3000
	// connectionsPerDevice allows for a few restarts before the silent connections have been forgotten.
	connectionsPerDevice = 4
)

// registry finds connections by id, and reservations by device. Its limits go by key and not by IP address, since
// hundreds of honest devices can share one.
type registry struct {
	maxReservations, maxConnections int

	mu           sync.RWMutex
	guests       map[hop.ConnID]*guest
	byDevice     map[ids.Device][]*guest // oldest first
	reservations map[ids.Device]*guest
	turnedAway   time.Time
}

func newRegistry(maxReservations int) *registry {
	return &registry{
		maxReservations: maxReservations,
		maxConnections:  max(min(maxReservations, 1<<28)*connectionsPerReservation, leastConnections),
		guests:          map[hop.ConnID]*guest{},
		byDevice:        map[ids.Device][]*guest{},
		reservations:    map[ids.Device]*guest{},
	}
}

// Load is what a relay carries.
type Load struct{ Connections, Reservations int }

func (r *registry) load() Load {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return Load{len(r.guests), len(r.reservations)}
}

func (r *registry) guest(id hop.ConnID) *guest {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.guests[id]
}

func (r *registry) reservation(device ids.Device) *guest {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.reservations[device]
}

func (r *registry) all() []*guest {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.AppendSeq(make([]*guest, 0, len(r.guests)), maps.Values(r.guests))
}

// hasTurnedAway reports whether a device may be elsewhere because there was no room for it here.
func (r *registry) hasTurnedAway(now time.Time) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return now.Sub(r.turnedAway) < timing.ConnIdle
}

// enter adds a connection, or returns the one that has its id already. It returns nil if there is no room.
// If the device then has too many, it drops one, and returns that too.
func (r *registry) enter(g *guest) (entered, evicted *guest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.guests[g.id] != nil || len(r.guests) >= r.maxConnections {
		return r.guests[g.id], nil
	}
	if others := r.byDevice[g.Device]; len(others) >= connectionsPerDevice {
		// The new one may be a replay, so others that may be go first, and the one with the reservation never does.
		i := slices.IndexFunc(others, func(o *guest) bool { return !o.proven.Load() })
		if i < 0 {
			i = slices.IndexFunc(others, func(o *guest) bool { return o.standing != hop.Reserved })
		}
		evicted = others[i]
		r.drop(evicted)
	}
	r.guests[g.id], r.byDevice[g.Device] = g, append(r.byDevice[g.Device], g)
	return g, evicted
}

func (r *registry) leave(g *guest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.guests[g.id] == g {
		r.drop(g)
	}
}

func (r *registry) drop(g *guest) {
	delete(r.guests, g.id)
	r.release(g)
	r.byDevice[g.Device] = slices.DeleteFunc(r.byDevice[g.Device], func(other *guest) bool { return other == g })
	if len(r.byDevice[g.Device]) == 0 {
		delete(r.byDevice, g.Device)
	}
}

func (r *registry) release(g *guest) {
	if r.reservations[g.Device] == g {
		delete(r.reservations, g.Device)
	}
	g.standing = hop.Unreserved
}

// reserve takes or gives up a reservation. The connection that asks last wins, so that a restarted device is
// reachable at once. One that has lost can't take it back from a live winner, so two copies don't evict each other.
func (r *registry) reserve(g *guest, want bool, now time.Time) (displaced *guest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	holder := r.reservations[g.Device]
	switch {
	case !want || r.guests[g.id] != g:
		r.release(g)
	case holder == g:
	case holder == nil && len(r.reservations) >= r.maxReservations:
		g.standing, r.turnedAway = hop.Full, now
	case holder != nil && g.standing == hop.Displaced && holder.silentFor(now) < timing.RouteIdle:
	default:
		if holder != nil {
			holder.standing = hop.Displaced
			holder.superseded.Store(true)
		}
		r.reservations[g.Device], g.standing = g, hop.Reserved
		return holder
	}
	return nil
}

func (r *registry) standing(g *guest) hop.Standing {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return g.standing
}
