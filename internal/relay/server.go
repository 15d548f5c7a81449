// Package relay forwards encrypted circuits between devices, and keeps their sealed rendezvous records.
// It knows nothing of strands. A [Server] speaks libp2p's circuit v2 to those who hold its pass,
// and a [Client] is a device's connection to one.
package relay

import (
	"cmp"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/rendezvous"
	"github.com/strandline/strandline/internal/shaper"
)

// DefaultMaxReservations suits a machine with 8 GB of memory.
const DefaultMaxReservations = 50_000

const (
	// A drain gives each reservation this long to move, so that the other relays see about 2,000 handshakes a second in all.
	drainPace      = 500 * time.Microsecond
	maxDrainSpread = 7 * time.Second
	// drainGrace is how long the last device to be told gets to move.
	drainGrace = 2 * time.Second
)

// Config says how to run a relay.
type Config struct {
	// Dir keeps the relay's key and pass.
	Dir string
	// Listen is HOST:PORT, for UDP and TCP. Port 0 picks a free one.
	Listen string
	// Announce is the HOST or HOST:PORT to print in the address, if devices can't use Listen.
	Announce string
	// MaxReservations is how many devices may be reachable here. Zero means [DefaultMaxReservations].
	MaxReservations int
	// Bandwidth caps what the relay sends, headers included, in bytes a second. Zero means no cap.
	Bandwidth int64
	Logger    *slog.Logger
	Metrics   prometheus.Registerer
	// Sockets is for simulations.
	Sockets leg.Sockets
}

// Server is a running relay.
type Server struct {
	address  Address
	key      ed25519.PrivateKey
	instance uint64
	log      *slog.Logger
	endpoint *leg.Endpoint
	registry *registry
	board    rendezvous.Board
	shaper   *shaper.Shaper
	door     *door
	metrics  *metrics

	ready   chan struct{} // closed once the fields above are set
	ctx     context.Context
	stop    context.CancelFunc
	closing sync.Once
}

// Start runs a relay.
func Start(c Config) (*Server, error) {
	if c.MaxReservations < 0 || c.Bandwidth < 0 {
		return nil, errors.New("start relay: the limits on reservations and bandwidth can't be negative")
	}
	key, pass, err := loadIdentity(c.Dir)
	if err != nil {
		return nil, fmt.Errorf("start relay: %w", err)
	}
	s := &Server{
		address:  Address{Key: ids.DeviceOf(key), Pass: pass, Weight: 1},
		key:      key,
		instance: ids.Nonce(),
		log:      cmp.Or(c.Logger, slog.New(slog.DiscardHandler)),
		registry: newRegistry(cmp.Or(c.MaxReservations, DefaultMaxReservations)),
		door:     newDoor(pass, c.Bandwidth),
		ready:    make(chan struct{}),
	}
	s.ctx, s.stop = context.WithCancel(context.Background())
	if err := s.listen(c); err != nil {
		_ = s.Close()
		return nil, fmt.Errorf("start relay: %w", err)
	}
	close(s.ready)
	go s.sweep()
	return s, nil
}

func (s *Server) listen(c Config) error {
	identity, err := leg.NewIdentity(s.key)
	if err != nil {
		return err
	}
	s.metrics = newMetrics(s)
	port := leg.Port{Address: c.Listen, TCP: true, Sockets: c.Sockets}
	if c.Bandwidth > 0 {
		port.Sent = new(atomic.Int64)
		s.shaper = shaper.New(s.ctx, float64(c.Bandwidth), port.Sent)
	}
	if s.endpoint, err = leg.Listen(identity, port, leg.Gate{Room: s.registry.hasRoom, Refused: s.noteNoRoom, Name: s.admit, Known: s.door.knows, Crowds: true, Accept: s.serve}); err != nil {
		return err
	}
	if s.address.HostPort, err = announced(c.Announce, s.endpoint.Local()); err != nil {
		return err
	}
	return s.metrics.register(c.Metrics)
}

// announced returns the HOST:PORT that goes in the relay's address.
func announced(announce string, bound netip.AddrPort) (string, error) {
	if announce == "" {
		announce = ownHost(bound.Addr())
	}
	if _, _, err := net.SplitHostPort(announce); err != nil {
		announce = net.JoinHostPort(strings.Trim(announce, "[]"), strconv.Itoa(int(bound.Port())))
	}
	if err := checkHostPort(announce); err != nil {
		return "", fmt.Errorf("can't announce %q: %w", announce, err)
	}
	return announce, nil
}

// ownHost guesses how others reach this machine: by a public address if it has one, and IPv4 before IPv6.
func ownHost(bound netip.Addr) string {
	if !bound.IsUnspecified() {
		return bound.String()
	}
	best, bestScore := "127.0.0.1", -1
	for _, a := range leg.InterfaceAddresses() {
		score := 0
		if !a.IsPrivate() {
			score++
		}
		if a.Is4() {
			score += 2
		}
		if score > bestScore {
			best, bestScore = a.String(), score
		}
	}
	return best
}

func (s *Server) noteNoRoom() { s.metrics.refused("connection") }

func (s *Server) admit(name string) bool {
	if s.door.admit(name) {
		return true
	}
	s.metrics.refused("handshake")
	return false
}

func (s *Server) sweep() {
	ticker := time.NewTicker(time.Hour)
	defer ticker.Stop()
	for {
		select {
		case now := <-ticker.C:
			s.board.Sweep(now)
		case <-s.ctx.Done():
			return
		}
	}
}

// Address is what devices need to use this relay. It holds the pass.
func (s *Server) Address() string { return s.address.String() }

// Load is what a relay carries.
type Load struct{ Connections, Reservations, Circuits int }

// Load reports what the relay carries now.
func (s *Server) Load() Load { return s.registry.load() }

// Drain refuses new reservations and tells devices to move, a few at a time. Their circuits keep working meanwhile.
// It returns when they have gone, when those left have had time enough and so have nowhere to go, or when ctx ends.
func (s *Server) Drain(ctx context.Context) error {
	spread := min(time.Duration(s.Load().Reservations)*drainPace+time.Millisecond, maxDrainSpread)
	s.log.Info("draining", "reservations", s.Load().Reservations, "within", spread)
	for _, g := range s.registry.drain(spread) {
		go g.notify(nil)
	}
	for end := time.Now().Add(spread + drainGrace); time.Now().Before(end); {
		if load := s.Load(); load.Reservations == 0 && load.Circuits == 0 {
			break
		}
		select {
		case <-time.After(20 * time.Millisecond):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

// Close stops the relay at once, and tells every device so.
func (s *Server) Close() error {
	s.closing.Do(func() {
		s.stop()
		var farewells sync.WaitGroup
		for _, g := range s.registry.close() {
			farewells.Go(func() { g.conn.Close(codeShutdown) })
		}
		farewells.Wait()
		if s.endpoint != nil {
			s.endpoint.Close()
		}
		s.metrics.unregister()
	})
	return nil
}
