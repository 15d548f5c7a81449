package relay

import (
	"slices"
	"sync"
	"time"

	circuitpb "github.com/libp2p/go-libp2p/p2p/protocol/circuitv2/pb"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/leg"
)

// Quotas go by device, since hundreds of honest devices can share an IP address.
const (
	connectionsPerDevice = 4
	// circuitsPerDevice allows for a server that stores thousands of strands.
	circuitsPerDevice = leg.MaxStreams / 2
	circuitsPerPair   = 16

	// Devices also connect just to call, so the relay takes more connections than reservations.
	connectionsPerReservation = 3
	circuitsPerReservation    = 4
	// smallestBasis keeps a relay with few reservations useful to their many callers.
	smallestBasis = 1000

	// turnedAwayMemory is how long after a refusal callers are told to look further. A refused device retries sooner.
	turnedAwayMemory = 15 * time.Minute
)

// tenant is a device with at least one connection.
type tenant struct {
	guests   []*guest // oldest first
	circuits int
}

// home is the connection on which the device is called, or nil.
func (t *tenant) home() *guest {
	if t != nil {
		for _, g := range slices.Backward(t.guests) {
			if g.reserved {
				return g
			}
		}
	}
	return nil
}

type pair struct{ from, to ids.Device }

// registry counts connections, reservations and circuits against their quotas. Each operation takes constant time.
type registry struct {
	maxReservations, maxConnections, maxCircuits int

	mu          sync.Mutex
	tenants     map[ids.Device]*tenant
	pairs       map[pair]int
	now         Load
	turnedAway  time.Time
	drainSpread time.Duration // nonzero while draining
	closed      bool
}

func newRegistry(maxReservations int) *registry {
	basis := min(max(maxReservations, smallestBasis), 1<<28)
	return &registry{
		maxReservations: maxReservations,
		maxConnections:  basis * connectionsPerReservation,
		maxCircuits:     basis * circuitsPerReservation,
		tenants:         map[ids.Device]*tenant{},
		pairs:           map[pair]int{},
	}
}

func (r *registry) load() Load {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.now
}

func (r *registry) hasRoom() bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.now.Connections < r.maxConnections
}

// enter adds a connection. It returns the one to close in order to stay within quota, if any.
func (r *registry) enter(g *guest) (excess *guest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.closed {
		return g
	}
	t := r.tenants[g.device]
	if t == nil {
		t = &tenant{}
		r.tenants[g.device] = t
	}
	t.guests, g.tenant = append(t.guests, g), t
	r.now.Connections++
	if len(t.guests) > connectionsPerDevice {
		excess = t.guests[0]
		if excess == t.home() {
			excess = t.guests[1]
		}
		r.remove(excess)
	}
	return excess
}

func (r *registry) leave(g *guest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.remove(g)
}

func (r *registry) remove(g *guest) {
	t := g.tenant
	if t == nil {
		return
	}
	r.release(g)
	g.tenant = nil
	r.now.Connections--
	if t.guests = slices.DeleteFunc(t.guests, func(other *guest) bool { return other == g }); len(t.guests) == 0 {
		delete(r.tenants, g.device)
	}
}

func (r *registry) release(g *guest) {
	if g.reserved {
		if g.reserved = false; g.tenant.home() == nil {
			r.now.Reservations--
		}
	}
}

// reserve takes or gives up g's reservation, and reports whether it now has one. The newest run of a device wins,
// so that a restart is reachable at once: the connections that it displaced are returned, to be closed.
func (r *registry) reserve(g *guest, want bool) (reserved bool, displaced []*guest) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !want {
		r.release(g)
	}
	if !want || g.reserved || g.tenant == nil {
		return g.reserved, nil
	}
	if g.tenant.home() == nil {
		if r.drainSpread > 0 || r.now.Reservations >= r.maxReservations {
			r.turnedAway = time.Now()
			return false, nil
		}
		r.now.Reservations++
	}
	g.reserved = true
	for _, other := range slices.Clone(g.tenant.guests) {
		if other.reserved && other.instance != g.instance {
			r.remove(other)
			displaced = append(displaced, other)
		}
	}
	return true, displaced
}

// standing reports whether g has a reservation, and within what time it should leave if the relay is draining.
func (r *registry) standing(g *guest) (reserved bool, leaveWithin time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	return g.reserved, r.drainSpread
}

// connect counts a circuit in and returns the connection to call, with the function that counts it out.
// The quota is the caller's, so that nobody can use up the allowance of the device that it calls.
func (r *registry) connect(from *guest, to ids.Device) (callee *guest, done func(), status circuitpb.Status) {
	r.mu.Lock()
	defer r.mu.Unlock()
	caller, p := from.tenant, pair{from.device, to}
	callee = r.tenants[to].home()
	switch {
	case callee == nil && (r.drainSpread > 0 || time.Since(r.turnedAway) < turnedAwayMemory):
		return nil, nil, circuitpb.Status_RESERVATION_REFUSED
	case callee == nil || caller == nil:
		return nil, nil, circuitpb.Status_NO_RESERVATION
	case r.now.Circuits >= r.maxCircuits || caller.circuits >= circuitsPerDevice || r.pairs[p] >= circuitsPerPair:
		return nil, nil, circuitpb.Status_RESOURCE_LIMIT_EXCEEDED
	}
	count := func(n int) {
		r.now.Circuits += n
		caller.circuits += n
		if r.pairs[p] += n; r.pairs[p] == 0 {
			delete(r.pairs, p)
		}
	}
	count(1)
	return callee, func() {
		r.mu.Lock()
		defer r.mu.Unlock()
		count(-1)
	}, circuitpb.Status_OK
}

// drain refuses new reservations from now on, and returns every connection.
func (r *registry) drain(spread time.Duration) []*guest {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.drainSpread = spread
	return r.everyone()
}

// close refuses new connections from now on, and returns every connection.
func (r *registry) close() []*guest {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.closed = true
	return r.everyone()
}

func (r *registry) everyone() (all []*guest) {
	for _, t := range r.tenants {
		all = append(all, t.guests...)
	}
	return all
}
