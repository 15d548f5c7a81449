// Package relay forwards sealed packets between devices, and keeps their sealed rendezvous records. It knows nothing
// of strands. It keeps a small record for each connection and nothing for a circuit, and it never resends: the
// devices at the ends do that. Package hop has the format, and package relayconn the device's side.
package relay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/basics/filelock"
	"github.com/strandline/strandline/internal/basics/noisekey"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/relayaddr"
	"github.com/strandline/strandline/internal/network/rendezvous"
)

// DefaultMaxReservations suits a machine with 512 MB of memory.
const DefaultMaxReservations = 50_000

// noticesTogether is how many devices are told of a drain at a time. One such group each 10 ms is a crowd that
// the other relays can let in.
const noticesTogether = 100

// Config says how to run a relay.
type Config struct {
	// Dir keeps the relay's key and pass, its bans, its counts of traffic and the marks of storage devices.
	Dir string
	// Listen is HOST:PORT, for UDP and TCP. Port 0 picks a free one.
	Listen string
	// Announce is the HOST or HOST:PORT to print in the address, if devices can't use Listen.
	Announce string
	// MaxReservations is how many devices may be reachable here. Zero means [DefaultMaxReservations].
	MaxReservations int
	// Bandwidth caps what the relay sends, headers included, in bytes a second. Zero means no cap.
	Bandwidth int64
	// MonthlyTraffic caps what the relay sends in a calendar month, in bytes. Zero means no cap.
	MonthlyTraffic int64
	// Successor retires the relay. It is the address of another, which devices use in this one's place.
	Successor string
	// Web has the relay take browsers too, if its Listen is set.
	Web     WebConfig
	Logger  *slog.Logger
	Metrics prometheus.Registerer
	// Sockets is for simulations, which have no TCP.
	Sockets datagram.Listener
}

// lockFile keeps a second relay from writing over the counts and records in the folder.
const lockFile = "lock"

// Server is a running relay.
type Server struct {
	address   relayaddr.Address
	successor string
	log       *slog.Logger
	metrics   *metrics

	sockets     []datagram.Socket
	listener    net.Listener
	webListener net.Listener
	lobby       *lobby
	checker     *hop.Checker
	run         *hop.Run
	hellos      chan datagram.Packet
	opened      openedHellos
	registry    *registry
	favours     *favours
	board       rendezvous.Board
	lasting     *lastingLog
	shaper      *shaper
	gate        gate
	echoes      echoes
	meter       *meter
	bans        bans
	lock        io.Closer
	// held counts the frames that wait for an address to be proved.
	held       atomic.Int32
	leaving    atomic.Bool
	oldVersion rate.Sometimes

	ctx     context.Context
	stop    context.CancelFunc
	running sync.WaitGroup
	closing sync.Once
}

// Start runs a relay.
func Start(c Config) (*Server, error) {
	if c.MaxReservations < 0 || c.Bandwidth < 0 || c.MonthlyTraffic < 0 {
		return nil, errors.New("start relay: the limits on reservations and traffic can't be negative")
	}
	c.Dir = anchored(c.Dir)
	key, pass, err := loadIdentity(c.Dir)
	if err != nil {
		return nil, fmt.Errorf("start relay: %w", err)
	}
	self := noisekey.New(key)
	s := &Server{
		address:    relayaddr.Address{Key: self.Device, Pass: pass, Weight: 1},
		log:        cmp.Or(c.Logger, slog.New(slog.DiscardHandler)),
		checker:    hop.NewChecker(self, pass),
		run:        hop.NewRun(),
		hellos:     make(chan datagram.Packet, helloQueue),
		registry:   newRegistry(cmp.Or(c.MaxReservations, DefaultMaxReservations)),
		favours:    newFavours(),
		gate:       gate{lined: map[*guest]struct{}{}, wake: make(chan struct{}, 1)},
		oldVersion: rate.Sometimes{Interval: time.Hour},
	}
	s.bans.dir = c.Dir
	s.metrics = newMetrics(s)
	s.ctx, s.stop = context.WithCancel(context.Background())
	if err := s.start(c); err != nil {
		_ = s.Close()
		return nil, fmt.Errorf("start relay: %w", err)
	}
	return s, nil
}

func (s *Server) start(c Config) (err error) {
	if err := s.retire(c.Successor); err != nil {
		return err
	}
	if err := s.listen(c); err != nil {
		return err
	}
	if err := s.bans.load(); err != nil {
		return err
	}
	if s.lock, err = filelock.Lock(filepath.Join(c.Dir, lockFile)); err != nil {
		return fmt.Errorf("%s can't be locked, so another relay may be using it: %w", c.Dir, err)
	}
	if s.meter, err = openMeter(c.Dir, c.MonthlyTraffic, time.Now()); err != nil {
		return err
	}
	if s.address.HostPort, err = announced(c.Announce, s.sockets[0].Local(), s.log); err != nil {
		return err
	}
	if err := s.listenForBrowsers(c.Web); err != nil {
		return err
	}
	if s.lasting, err = openLastingLog(c.Dir, &s.board, s.log); err != nil {
		return err
	}
	s.echoes.wake = make(chan struct{}, 1)
	if c.Bandwidth > 0 {
		s.shaper = newShaper(c.Bandwidth, func(class hop.Class) { s.metrics.dropped[class].Inc() })
		s.running.Go(s.shape)
	}
	if s.listener != nil {
		acceptor, err := datagram.NewAcceptor()
		if err != nil {
			return err
		}
		s.lobby = newLobby()
		s.running.Go(func() { s.acceptStreams(acceptor) })
	}
	if s.webListener != nil {
		s.running.Go(func() { s.acceptBrowsers(c.Web) })
	}
	for _, socket := range s.sockets {
		s.running.Go(func() { s.serve(socket) })
		s.running.Go(s.checkHellos)
	}
	s.running.Go(s.keepLasting)
	s.running.Go(s.keepLines)
	s.running.Go(s.keepEchoes)
	s.running.Go(s.sweep)
	s.running.Go(s.keepBooks)
	return s.metrics.register(c.Metrics)
}

func (s *Server) retire(successor string) error {
	if successor == "" {
		return nil
	}
	a, err := relayaddr.ParseAddress(successor)
	if err != nil {
		return fmt.Errorf("its successor is %w", err)
	}
	if a.Key == s.address.Key {
		return errors.New("a relay can't succeed itself")
	}
	s.successor = a.String()
	s.leaving.Store(true)
	return nil
}

// listen opens a socket for each core. TCP comes first, because only it fails if another relay has the port.
func (s *Server) listen(c Config) (err error) {
	if c.Sockets != nil {
		socket, err := c.Sockets(c.Listen)
		if err == nil {
			s.sockets = []datagram.Socket{socket}
		}
		return err
	}
	host, _, _ := net.SplitHostPort(c.Listen) // net.Listen reports a malformed one
	for tries := 20; ; tries-- {
		if s.listener, err = net.Listen("tcp", c.Listen); err != nil {
			return err
		}
		_, port, _ := net.SplitHostPort(s.listener.Addr().String())
		s.sockets, err = datagram.ListenShared(net.JoinHostPort(host, port), runtime.GOMAXPROCS(0))
		// A port that the system chose was free for TCP, but may not be for UDP.
		if err == nil || tries == 0 || !strings.HasSuffix(c.Listen, ":0") {
			return err
		}
		_ = s.listener.Close()
	}
}

// whileBusy takes a turn at regular gaps, from each waking until the work reports that none is left.
func (s *Server) whileBusy(wake <-chan struct{}, gap time.Duration, work func(*turn) (more bool)) {
	for {
		select {
		case <-s.ctx.Done():
			return
		case <-wake:
		}
		for more := true; more && task.Sleep(s.ctx, gap); {
			t := s.startTurn(s.sockets[0])
			more = work(t)
			t.finish()
		}
	}
}

// sweep forgets the connections that have fallen silent or may not stay, and now and then the records that have expired.
// It leaves the disk to keepBooks, since that may hang.
func (s *Server) sweep() {
	records := rate.Sometimes{Interval: time.Hour}
	for task.Sleep(s.ctx, timing.Sweep) {
		now := time.Now()
		task.Locked(&s.meter.mu, func() { s.meter.turnMonth(now) })
		s.expel(now)
		records.Do(func() { s.board.Sweep(now) })
	}
}

func (s *Server) expel(now time.Time) {
	spent := s.meter.overQuota()
	for _, g := range s.registry.all() {
		idle := timing.ConnIdle
		if !g.proven.Load() { // it has no reservation, and will send its credential again after so long
			idle = timing.RouteIdle
		}
		if s.meter.collect(g); spent || s.bans.has(g.Device) || g.silentFor(now) > idle {
			s.remove(g)
		}
	}
}

// keepBooks reads the bans and saves the counts of traffic.
func (s *Server) keepBooks() {
	complaints := rate.Sometimes{Interval: time.Hour}
	for wasSpent := false; task.Sleep(s.ctx, timing.Sweep); {
		banError, now, spent := s.bans.load(), time.Now(), s.meter.overQuota()
		s.expel(now) // so that a new ban, and the counts, wait for no sweep
		if spent && !wasSpent {
			s.log.Warn("the relay has sent all that it may this month, and turns devices away until the next")
		}
		if err := errors.Join(banError, s.meter.save(now, spent != wasSpent)); err != nil {
			complaints.Do(func() { s.log.Warn("can't read the bans, or save the counts of traffic", "error", err) })
		}
		wasSpent = spent
	}
}

func (s *Server) remove(g *guest) {
	s.registry.leave(g)
	s.meter.collect(g)
	g.gone.Store(true)
	g.takeHeld(&s.held)
	task.Locked(&s.gate.mu, func() { g.visits = nil }) // or connections that have gone would keep one another in memory
}

// Address is what devices need to use this relay. It holds the pass.
func (s *Server) Address() string { return s.address.String() }

// Load reports what the relay carries now.
func (s *Server) Load() Load { return s.registry.load() }

// Drain tells devices to move, a few at a time, and goes on forwarding meanwhile. It returns when they have gone,
// when those left have had time enough and so have nowhere to go, or when ctx ends.
func (s *Server) Drain(ctx context.Context) error {
	s.log.Info("draining", "reservations", s.Load().Reservations)
	s.leaving.Store(true)
	// A notice may be lost, so those that remain are told again.
	for range 2 {
		for guests := range slices.Chunk(s.registry.all(), noticesTogether) {
			s.tell(guests, func(t *turn, g *guest) { t.status(g, 0, false) })
			task.Sleep(ctx, timing.Poll)
		}
		for end := time.Now().Add(timing.TryElsewhere); s.Load().Connections > 0 && time.Now().Before(end); {
			if !task.Sleep(ctx, timing.Poll) {
				return ctx.Err()
			}
		}
	}
	return nil
}

func (s *Server) tell(guests []*guest, what func(*turn, *guest)) {
	t := s.startTurn(s.sockets[0])
	defer t.finish()
	for _, g := range guests {
		what(t, g)
	}
}

// Close stops the relay at once, and tells every device so.
func (s *Server) Close() error {
	s.closing.Do(func() {
		s.stop()
		for guests := range slices.Chunk(s.registry.all(), noticesTogether) {
			s.tell(guests, func(t *turn, g *guest) { t.send(g, &hop.Frame{Type: hop.TypeBye}) })
		}
		for _, socket := range s.sockets {
			_ = socket.Close()
		}
		for _, listener := range []net.Listener{s.listener, s.webListener} {
			if listener != nil {
				_ = listener.Close()
			}
		}
		s.running.Wait()
		s.metrics.unregister()
		if s.meter != nil {
			for _, g := range s.registry.all() {
				s.meter.collect(g)
			}
			if err := s.meter.save(time.Now(), true); err != nil {
				s.log.Warn("can't save the counts of traffic", "error", err)
			}
		}
		if s.lock != nil {
			_ = s.lock.Close()
		}
	})
	return nil
}

// anchored keeps a relative folder in its place if the application changes its working folder. [filepath.Abs] would go by
// the link through which that was entered, and so take ".." to another parent than the system does.
func anchored(dir string) string {
	if dir == "" || os.IsPathSeparator(dir[0]) || filepath.VolumeName(dir) != "" {
		return dir
	}
	working, err := os.Getwd()
	if err == nil {
		working, err = filepath.EvalSymlinks(working)
	}
	if err != nil {
		return dir
	}
	return filepath.Join(working, dir)
}
