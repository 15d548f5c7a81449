// Package mesh carries messages between devices, encrypted end to end, over relays and direct paths.
//
// A [Mesh] outlives sleep. While it is awake it has an uplink, which owns a port, a station for each relay in use,
// and a peer for each device in conversation. A peer queues messages, and its best session sends them. A session is
// a Noise channel on a relay's circuit or on a direct connection.
//
// Locks are taken in this order: peer, uplink, directory.
package mesh

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/link"
	"github.com/strandline/strandline/internal/relay"
	"github.com/strandline/strandline/internal/rendezvous"
)

var errSuspended = errors.New("this device's networking is suspended")

// Options adjusts a Mesh.
type Options struct {
	// Listen is HOST:PORT. Empty means any address and a free port. With a fixed port, peers may also call by TCP.
	Listen string
	// Relays are used even with no strand.
	Relays []string
	// RelayedOnly forbids direct paths.
	RelayedOnly bool
	Logger      *slog.Logger
	Metrics     prometheus.Registerer
	// Sockets is for simulations.
	Sockets leg.Sockets
}

// Mesh is a [link.Network].
type Mesh struct {
	options   Options
	handler   link.Handler
	log       *slog.Logger
	keys      keys
	identity  *leg.Identity
	directory *directory
	publisher *rendezvous.Publisher[relay.Address]
	metrics   metrics

	switching sync.Mutex // orders Suspend, Resume and Close
	closed    bool
	awake     atomic.Pointer[uplink]
}

var _ link.Network = (*Mesh)(nil)

// New starts a device's networking. It doesn't wait for any relay.
func New(key ed25519.PrivateKey, h link.Handler, o Options) (*Mesh, error) {
	for _, text := range o.Relays {
		if _, err := relay.ParseAddress(text); err != nil {
			return nil, err
		}
	}
	identity, err := leg.NewIdentity(key)
	if err != nil {
		return nil, fmt.Errorf("start networking: %w", err)
	}
	o.Listen = cmp.Or(o.Listen, ":0")
	m := &Mesh{
		options:   o,
		handler:   h,
		log:       cmp.Or(o.Logger, slog.New(slog.DiscardHandler)),
		keys:      newKeys(key),
		identity:  identity,
		directory: newDirectory(ids.DeviceOf(key), o.Relays),
		publisher: rendezvous.NewPublisher(key, func(a relay.Address) ids.Device { return a.Key }),
	}
	if err := m.wake(o.Listen); err != nil {
		return nil, fmt.Errorf("start networking: %w", err)
	}
	if o.Metrics != nil {
		if err := o.Metrics.Register(collector{m}); err != nil {
			m.sleep()
			return nil, fmt.Errorf("start networking: %w", err)
		}
	}
	return m, nil
}

// Send implements [link.Network].
func (m *Mesh) Send(to ids.Device, out link.Message) {
	up, lane, message := m.awake.Load(), out.Lane, out.Data
	if up == nil || lane > link.Bulk || len(message) > link.MaxMessage || !up.send(to, lane, message) {
		m.metrics.dropped.Add(1)
	}
}

// Unsent implements [link.Network].
func (m *Mesh) Unsent(to ids.Device, lane link.Lane) int {
	if up := m.awake.Load(); up != nil {
		if p := up.findPeer(to); p != nil {
			p.mu.Lock()
			defer p.mu.Unlock()
			return p.queues[lane].bytes - p.queues[lane].offset
		}
	}
	return 0
}

// Delay implements [link.Network].
func (m *Mesh) Delay(device ids.Device) time.Duration { return m.Path(device).RoundTrip }

// Heard implements [link.Network].
func (m *Mesh) Heard(device ids.Device) time.Time {
	if up := m.awake.Load(); up != nil {
		if p := up.findPeer(device); p != nil {
			p.mu.Lock()
			defer p.mu.Unlock()
			return p.heardAt
		}
	}
	return time.Time{}
}

// SetCircle implements [link.Network]. Malformed relay addresses are ignored.
func (m *Mesh) SetCircle(strand ids.Strand, circle link.Circle) {
	if m.directory.set(strand, &circle) {
		m.awake.Load().kick()
	}
}

// DropCircle implements [link.Network].
func (m *Mesh) DropCircle(strand ids.Strand) {
	if m.directory.set(strand, nil) {
		m.awake.Load().kick()
	}
}

// Path implements [link.Network].
func (m *Mesh) Path(device ids.Device) link.Path {
	up := m.awake.Load()
	if up == nil {
		return link.Path{Kind: link.NoPath, Problem: errSuspended.Error()}
	}
	if p := up.findPeer(device); p != nil {
		return p.path()
	}
	return link.Path{Kind: link.NoPath}
}

// Relays implements [link.Network].
func (m *Mesh) Relays(strand ids.Strand) (states []link.RelayState) {
	up := m.awake.Load()
	for _, a := range m.directory.relaysOf(strand) {
		if up == nil {
			states = append(states, link.RelayState{Address: a.Public(), Problem: errSuspended.Error()})
		} else {
			states = append(states, up.relayState(a))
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
	if m.closed || m.awake.Load() != nil {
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
	if up := m.awake.Load(); up != nil {
		up.doubtEverything()
	}
}

// Close implements [link.Network]. The handler is not called after it returns.
func (m *Mesh) Close() error {
	m.switching.Lock()
	defer m.switching.Unlock()
	if !m.closed && m.options.Metrics != nil {
		m.options.Metrics.Unregister(collector{m})
	}
	m.closed = true
	m.sleep()
	return nil
}

func (m *Mesh) wake(listen string) error {
	_, port, err := net.SplitHostPort(listen)
	if err != nil {
		return fmt.Errorf("can't listen on %q: it should be HOST:PORT", listen)
	}
	up, err := newUplink(m, leg.Port{Address: listen, TCP: port != "0" && !m.options.RelayedOnly, Sockets: m.options.Sockets})
	if err != nil {
		return err
	}
	m.awake.Store(up)
	go up.run()
	return nil
}

func (m *Mesh) sleep() {
	if up := m.awake.Swap(nil); up != nil {
		up.close()
	}
}
