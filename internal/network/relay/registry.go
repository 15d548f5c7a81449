package relay

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/fairshare"
	"github.com/strandline/strandline/internal/network/hop"
)

const (
	// Devices also connect just to call, so the relay takes more connections than reservations.
	connectionsPerReservation = 3
	// leastConnections keeps a relay with few reservations useful to their many callers.
	leastConnections = 3000
	// connectionsPerDevice allows for a few restarts before the silent connections have been forgotten.
	connectionsPerDevice = 4
	// maxLooks bounds the reservations that one call makes a full relay look through.
	maxLooks = 64
)

// registry finds connections by id, and reservations by device. Its limits go by key and not by IP address, since
// hundreds of honest devices can share one. Addresses count only once it is full.
type registry struct {
	maxReservations, maxConnections int

	mu           sync.RWMutex
	guests       map[hop.ConnID]*guest
	salted       map[uint32]*guest       // by short id
	byDevice     map[ids.Device][]*guest // oldest first
	reservations map[ids.Device]*guest
	// spares are those reservations that last only until a home needs the place.
	spares     map[*guest]struct{}
	turnedAway time.Time
	// connected and reserved count guests and reservations by source.
	connected, reserved *fairshare.Room
}

func newRegistry(maxReservations int) *registry {
	maxConnections := max(min(maxReservations, 1<<28)*connectionsPerReservation, leastConnections)
	return &registry{
		maxReservations: maxReservations,
		maxConnections:  maxConnections,
		connected:       fairshare.NewRoom(maxConnections),
		reserved:        fairshare.NewRoom(maxReservations),
		guests:          map[hop.ConnID]*guest{},
		salted:          map[uint32]*guest{},
		byDevice:        map[ids.Device][]*guest{},
		reservations:    map[ids.Device]*guest{},
		spares:          map[*guest]struct{}{},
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

// sender returns the connection that a packet names, or nil.
func (r *registry) sender(up hop.Up) *guest {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if up.IsShort() {
		return r.salted[up.Conn.Short()]
	}
	return r.guests[up.Conn]
}

// salt moves a connection to version [hop.Salted], unless another has its short id or it has gone.
func (r *registry) salt(g *guest) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.salted[g.id.Short()] == nil && r.guests[g.id] == g {
		r.salted[g.id.Short()] = g
		g.salted.Store(true)
	}
	return g.salted.Load()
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
// If the device or the relay would then have too many, it drops one, and returns that too.
func (r *registry) enter(g *guest, from fairshare.Source) (entered, evicted *guest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.guests[g.id] != nil {
		return r.guests[g.id], nil
	}
	if others := r.byDevice[g.Device]; len(others) >= connectionsPerDevice {
		// The new one may be a replay, so others that may be go first, and the one with the reservation never does.
		i := slices.IndexFunc(others, func(o *guest) bool { return !o.proven.Load() })
		if i < 0 {
			i = slices.IndexFunc(others, func(o *guest) bool { return o.standing != hop.Reserved })
		}
		evicted = others[i]
	} else if len(r.guests) >= r.maxConnections {
		if evicted = yielding(r.connected, from, r.guests); evicted == nil {
			return nil, nil
		}
	}
	if evicted != nil {
		r.drop(evicted)
	}
	r.connected.Add(g.source, 1)
	r.guests[g.id], r.byDevice[g.Device] = g, append(r.byDevice[g.Device], g)
	return g, evicted
}

// yielding returns the guest that gives up its place in a full room to a newcomer, or nil.
func yielding[K comparable](room *fairshare.Room, newcomer fairshare.Source, holders map[K]*guest) *guest {
	if yielder, ok := room.Yielder(newcomer, 1); ok {
		for _, g := range holders {
			if g.source == yielder {
				return g
			}
		}
	}
	return nil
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
	if g.salted.Load() {
		delete(r.salted, g.id.Short())
	}
	r.connected.Add(g.source, -1)
	r.release(g)
	r.byDevice[g.Device] = slices.DeleteFunc(r.byDevice[g.Device], func(other *guest) bool { return other == g })
	if len(r.byDevice[g.Device]) == 0 {
		delete(r.byDevice, g.Device)
	}
}

func (r *registry) release(g *guest) {
	if r.reservations[g.Device] == g {
		delete(r.reservations, g.Device)
		delete(r.spares, g)
		r.reserved.Add(g.source, -1)
	}
	g.standing = hop.Unreserved
}

// locate counts a connection against the source at which it has shown that it receives.
func (r *registry) locate(g *guest, at fairshare.Source) {
	if g.source == at || r.guests[g.id] != g {
		return
	}
	r.connected.Add(g.source, -1)
	r.connected.Add(at, 1)
	if r.reservations[g.Device] == g {
		r.reserved.Add(g.source, -1)
		r.reserved.Add(at, 1)
	}
	g.source = at
}

// reserve takes or gives up a reservation. The connection that asks last wins, so that a restarted device is
// reachable at once. One that has lost can't take it back from a live winner, so two copies don't evict each other.
func (r *registry) reserve(g *guest, at fairshare.Source, ping hop.Ping, now time.Time) (displaced *guest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.locate(g, at)
	holder := r.reservations[g.Device]
	full := holder == nil && len(r.reservations) >= r.maxReservations
	g.standsBy = full && ping.Spare && !ping.Reserve
	switch {
	case !ping.Reserve && (!ping.Spare || full) || r.guests[g.id] != g:
		r.release(g)
	case holder == g:
	case full && len(r.spares) > 0:
		for displaced = range r.spares {
			break
		}
		r.pass(displaced, hop.Unreserved, g)
		displaced.standsBy = true
	case full:
		g.standing, r.turnedAway = hop.Full, now
		if displaced = yielding(r.reserved, at, r.reservations); displaced != nil {
			r.pass(displaced, hop.Full, g)
		}
	case holder != nil && g.standing == hop.Displaced && holder.silentFor(now) < timing.RouteIdle:
	case holder != nil:
		holder.superseded.Store(true)
		r.pass(holder, hop.Displaced, g)
		displaced = holder
	default:
		r.grant(g)
	}
	if delete(r.spares, g); g.standing == hop.Reserved && !ping.Reserve {
		r.spares[g] = struct{}{}
	}
	return displaced
}

// standingBy returns the newest connection of a device that has no reservation, if that has gone without a spare one.
// Calls for storage still reach it there, since some member may share no other relay with it.
func (r *registry) standingBy(device ids.Device) *guest {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if own := r.byDevice[device]; len(own) > 0 && own[len(own)-1].standsBy {
		return own[len(own)-1]
	}
	return nil
}

// seatStorage gives a place to a device that has been refused one, now that a caller says that it stores a strand.
// A phone does nearly as well without a place, since it is the one that calls. It returns nil if nothing has changed.
func (r *registry) seatStorage(device ids.Device) (seated, displaced *guest) {
	r.mu.RLock()
	waits := r.refused(device) != nil // most such calls are for devices that are off
	r.mu.RUnlock()
	if !waits {
		return nil, nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if seated = r.refused(device); seated == nil {
		return nil, nil
	}
	if len(r.reservations) < r.maxReservations {
		r.grant(seated)
		return seated, nil
	}
	// Anyone can have a second key say that, so it wins no address more than its share.
	modest, looks := r.reserved.IsModest(seated.source), 0
	for _, holder := range r.reservations {
		if !holder.storage.Load() && (modest || holder.source == seated.source) {
			r.pass(holder, hop.Full, seated)
			return seated, holder
		}
		if looks++; looks == maxLooks {
			break
		}
	}
	return nil, nil
}

// refused returns the newest connection of a device that has no reservation, if that has been told that there is no room.
func (r *registry) refused(device ids.Device) *guest {
	if own := r.byDevice[device]; r.reservations[device] == nil && len(own) > 0 && own[len(own)-1].standing == hop.Full {
		return own[len(own)-1]
	}
	return nil
}

// pass ends one connection's reservation, for a reason, and gives its place to another.
func (r *registry) pass(from *guest, why hop.Standing, to *guest) {
	r.release(from)
	from.standing = why
	r.grant(to)
}

func (r *registry) grant(g *guest) {
	r.reservations[g.Device], g.standing = g, hop.Reserved
	r.reserved.Add(g.source, 1)
}

func (r *registry) source(g *guest) fairshare.Source {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return g.source
}

func (r *registry) standing(g *guest) hop.Standing {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return g.standing
}
