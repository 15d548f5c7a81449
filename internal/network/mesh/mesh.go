// Package mesh carries messages between devices, encrypted end to end. It joins three parts: package session makes
// messages reliable, package relayconn keeps the connections to relays, and this one chooses each packet's way.
//
// A peer holds the messages for one device. Its circuit is a session and the route that its packets take now, through
// a relay or direct. All of that outlasts sleep; only the socket comes and goes, with the goroutine that reads it
// and the task that writes. One lock guards everything, and is not held for system calls, handshakes or the handler.
// The strands' steps don't take it: they leave messages in a mailbox, and read a peer's published facts.
package mesh

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/level"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/noisekey"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/relayconn"
	"github.com/strandline/strandline/internal/network/rendezvous"
	"github.com/strandline/strandline/internal/network/session"
)

var errSuspended = errors.New("this device's networking is suspended")

// Options adjusts a Mesh.
type Options struct {
	// Listen is HOST:PORT, for UDP. Empty means any address and a free port.
	Listen string
	// Relays are used even with no strand.
	Relays []string
	// RelayedOnly forbids direct paths.
	RelayedOnly bool
	Logger      *slog.Logger
	// Metrics, if set, registers the metrics until the Mesh closes.
	Metrics func([]Metric) (unregister func(), err error)
	// Web makes this a browser's network: it has no UDP, and uses only the relays that take WebSockets.
	Web datagram.WebDialer
	// Sockets is for simulations, which have no TCP.
	Sockets datagram.Listener
	// Level is for simulations too. It stands in for the program's.
	Level level.Level

	// withoutUDP is for the check of a relay's TCP.
	withoutUDP bool
}

func (o Options) listen(hostPort string) (datagram.Socket, error) {
	switch {
	case o.Sockets != nil:
		return o.Sockets(hostPort)
	case o.withoutUDP:
		return datagram.NoSocket(hostPort)
	default:
		return datagram.Listen(hostPort)
	}
}

// Mesh is a [link.Network].
type Mesh struct {
	options   Options
	handler   link.Handler
	loop      *loop.Loop
	log       *slog.Logger
	key       *noisekey.Key
	run       uint64
	publisher *rendezvous.Publisher[relayaddr.Address]
	// unregister is set if there are metrics.
	unregister func()
	began      time.Time
	// facts has each peer by its device, for the sake of its [facts].
	facts sync.Map
	mail  mailbox

	switching sync.Mutex // orders Suspend, Resume and Close
	closed    bool

	mu sync.Mutex
	// awake is nil while the device is suspended.
	awake      *awake
	directory  *directory
	relays     *relayconn.Set
	fellowship fellowship
	hub        bool
	metered    bool
	peers      peerTable
	sleepers   sleepers
	budget     session.Budget
	schedule   schedule
	calls      handshakes
	records    records
	counts     counts
	own        ownAddresses
	secrets    secrets
	visits     visits
	// forwardCap bounds the bytes that are forwarded for all peers.
	forwardCap *rate.Limiter
	// asideFor is the strand for whose sake the device stands aside, or zero.
	asideFor ids.Strand
	// arrival and inbox are for the goroutine that is reading packets.
	arrival session.Arrival
	inbox   []delivery
}

var _ link.Network = (*Mesh)(nil)

// New starts a device's networking. It doesn't wait for any relay.
func New(key ed25519.PrivateKey, h link.Handler, o Options) (*Mesh, error) {
	for _, text := range o.Relays {
		if _, err := relayaddr.ParseAddress(text); err != nil {
			return nil, err
		}
	}
	o.Listen, o.Level = cmp.Or(o.Listen, ":0"), cmp.Or(o.Level, level.Own())
	if _, _, err := net.SplitHostPort(o.Listen); err != nil {
		return nil, fmt.Errorf("start networking: can't listen on %q: it should be HOST:PORT", o.Listen)
	}
	m := &Mesh{
		options:   o,
		handler:   h,
		loop:      loop.New(),
		log:       cmp.Or(o.Logger, slog.New(slog.DiscardHandler)),
		key:       noisekey.New(key),
		run:       ids.Nonce(),
		began:     time.Now(),
		publisher: rendezvous.NewPublisher(key, func(a relayaddr.Address) ids.Device { return a.Key }),
		directory: newDirectory(ids.DeviceOf(key), o.Relays),
		peers:     newPeerTable(),
		sleepers:  sleepers{byID: map[ids.Device]sleeper{}, byIndex: map[uint32]ids.Device{}},
		calls:     newHandshakes(),
		records:   newRecords(),
		secrets:   loadSecrets(h, ids.DeviceOf(key), o.Level),
		visits:    newVisits(),

		forwardCap: newForwardCap(forwardRateAll),
	}
	relays := relayconn.Options{Key: m.key, Log: m.log, Go: m.background, Web: o.Web}
	if m.directory.webOnly = o.Web != nil; o.Web != nil {
		m.options.Sockets, m.options.RelayedOnly, relays.Serve = datagram.NoSocket, true, m.receive
	} else if o.Sockets == nil {
		relays.Serve = m.receive
	}
	m.relays = relayconn.NewSet(relays)
	m.relays.SetNeeds(m.directory.needs(false), false, false)
	if err := m.wake(o.Listen); err != nil {
		return nil, fmt.Errorf("start networking: %w", err)
	}
	if o.Metrics != nil {
		var err error
		if m.unregister, err = o.Metrics(m.metrics()); err != nil {
			m.sleep()
			return nil, fmt.Errorf("start networking: %w", err)
		}
	}
	return m, nil
}

// Loop implements [link.Network].
func (m *Mesh) Loop() *loop.Loop { return m.loop }

// aboutPeer returns a fact about a peer, or the zero value for a device that this one has had no dealings with.
func aboutPeer[T any](m *Mesh, device ids.Device, fact func(*peer) T) (value T) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.collect()
	if p := m.find(device); p != nil {
		return fact(p)
	}
	return value
}

// BulkFrom implements [link.Network].
func (m *Mesh) BulkFrom(device ids.Device) int64 {
	return aboutPeer(m, device, func(p *peer) int64 { return p.bulkBytes })
}

// Path implements [link.Network].
func (m *Mesh) Path(device ids.Device) link.Path {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.awake == nil {
		return link.Path{Kind: link.NoPath, Problem: errSuspended.Error()}
	}
	path := link.Path{Kind: link.NoPath}
	if p := m.peers.byID[device]; p != nil {
		path = p.path(time.Now())
	}
	facts := m.factsOf(device)
	path.Level, path.DroppedAt = level.Level(facts.level.Load()), facts.dropped.get(m.began)
	return path
}

// SetCircle implements [link.Network]. Malformed relay addresses are ignored.
func (m *Mesh) SetCircle(strand ids.Strand, circle link.Circle) { m.setCircle(strand, &circle) }

// DropCircle implements [link.Network].
func (m *Mesh) DropCircle(strand ids.Strand) { m.setCircle(strand, nil) }

func (m *Mesh) setCircle(strand ids.Strand, circle *link.Circle) {
	m.mu.Lock()
	defer m.mu.Unlock()
	rehome := m.directory.set(strand, circle)
	if !m.hub {
		m.peers.countJoiners()
	}
	if rehome || m.deservesHub() && !m.hub {
		m.rehome()
	}
	// A peer that could not be found may have other relays now.
	for i := 0; circle != nil && i < len(circle.Peers); i++ {
		if p := m.peers.byID[circle.Peers[i]]; p != nil && p.search.problem == problemNoRelays {
			p.search = search{}
			m.schedule.now(p)
			m.kick()
		}
	}
}

// Relays implements [link.Network].
func (m *Mesh) Relays(strand ids.Strand) (states []link.RelayState) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, a := range m.directory.relaysOf(strand) {
		if m.awake == nil {
			states = append(states, link.RelayState{Address: a.Public(), Problem: errSuspended.Error()})
		} else {
			at, now := m.relays.Conn(a), time.Now()
			if states = append(states, at.State(now, a)); at.RenewTime(now) {
				m.kick()
			}
		}
	}
	return states
}

// Suspend implements [link.Network]. What is queued gets a moment to leave.
func (m *Mesh) Suspend() {
	m.switching.Lock()
	defer m.switching.Unlock()
	m.sleep()
}

// Resume implements [link.Network].
func (m *Mesh) Resume() {
	m.switching.Lock()
	defer m.switching.Unlock()
	if m.closed || m.awake != nil {
		return
	}
	if err := m.wake(m.options.Listen); err != nil {
		m.log.Warn("can't listen where it did before, so trying any free port", "error", err)
		if err := m.wake(":0"); err != nil {
			m.log.Error("can't resume networking", "error", err)
		}
	}
}

// Changed implements [link.Network].
func (m *Mesh) Changed() {
	m.mu.Lock()
	defer m.mu.Unlock()
	now := time.Now()
	m.relays.Changed(now)
	m.own.readAt = time.Time{}
	if m.awake == nil {
		return
	}
	for _, p := range m.peers.byID {
		p.search, p.punchAfter, p.punches = search{}, time.Time{}, 0
		for _, c := range p.circuits {
			if c.route.isDirect() {
				c.leaveRoute()
			} else if c.Silence(now) > timing.Granularity {
				c.Rerouted(now, true)
			}
		}
		m.schedule.now(p)
	}
	m.kick()
}

// SetMetered implements [link.Network].
func (m *Mesh) SetMetered(metered bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.metered = metered
	m.rehome()
}

// Close implements [link.Network]. The handler is not called after it returns.
func (m *Mesh) Close() error {
	m.switching.Lock()
	defer m.switching.Unlock()
	if !m.closed && m.options.Metrics != nil {
		m.unregister()
	}
	m.closed = true
	m.sleep()
	m.loop.Close()
	return nil
}
