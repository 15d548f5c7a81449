package api

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ration"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	// A socket's buffer starts with room for a payment. A request over largestGated is left to package http.
	firstBuffer, largestGated = 1536, 16 << 10
)

// gate is the listener that package http serves. It holds each connection until that has a request worth serving.
//
// Through package http a refusal costs half as much as a payment, and a connection that waits holds 30 kB. The gate
// refuses with one read and one write, and holds 2 kB. While admission is turning requests away,
// it also takes connections back from package http between requests.
type gate struct {
	net.Listener
	guard       guard
	admission   *admission
	connections *connections
	refusals    refusals
	untold      untold

	// places bounds the open sockets.
	places chan struct{}
	passed chan *passage
	open   context.Context //nolint:containedctx // the listener's lifetime
	shut   context.CancelFunc
}

func newGate(listener net.Listener, guard guard, a *admission) *gate {
	places := ration.Connections(maxConnections)
	g := &gate{
		Listener: listener, guard: guard, admission: a, connections: newConnections(places - min(64, places/8)), refusals: newRefusals(),
		places: make(chan struct{}, places), passed: make(chan *passage),
	}
	g.open, g.shut = context.WithCancel(context.Background())
	go g.acceptAll()
	return g
}

// acceptAll never holds a caller back but at the limit. One that was left in the kernel's backlog could not be told
// anything, and might be a quiet strand's.
func (g *gate) acceptAll() {
	for {
		select {
		case g.places <- struct{}{}:
		case <-g.open.Done():
			return
		}
		conn, err := g.Listener.Accept()
		if err != nil {
			if <-g.places; errors.Is(err, net.ErrClosed) || !task.Sleep(g.open, timing.Poll) {
				return
			}
			continue
		}
		g.admission.noteConnection()
		s := &socket{Conn: conn, gate: g}
		g.connections.track(s, http.StateNew)
		if g.admission.isSwamped() {
			g.takeUp(s)
		} else {
			go g.hold(s, nil) // its request has hardly come yet
		}
	}
}

// Accept implements [net.Listener].
func (g *gate) Accept() (net.Conn, error) {
	select {
	case p := <-g.passed:
		return p, nil
	case <-g.open.Done():
		return nil, net.ErrClosed
	}
}

// Close also closes the connections that the gate holds.
func (g *gate) Close() error {
	g.shut()
	return g.Listener.Close()
}

// takeUp takes a socket from the listener, or back from package http.
func (g *gate) takeUp(s *socket) {
	g.connections.track(s, http.StateActive)
	g.resume(s, 0)
}

// resume takes a socket's next request to admission, and never blocks. In a flood that request has usually come already,
// and then costs no goroutine or timer.
func (g *gate) resume(s *socket, unwatched time.Duration) {
	if len(s.unread) == 0 {
		s.unread = slices.Grow(s.unread, firstBuffer)
		n, ended := readNow(s.Conn, s.unread[:cap(s.unread)])
		if s.unread = s.unread[:n]; ended {
			s.close()
			return
		}
	}
	request, gated := g.recognize(s.unread)
	if !gated || len(s.unread) < request.size {
		go g.hold(s, nil)
		return
	}
	request.waited = unwatched
	g.submit(s, request)
}

// hold is resume for a socket that must be waited for. It first sends the rest of a refusal, if there is any.
func (g *gate) hold(s *socket, refusal []byte) {
	stop := context.AfterFunc(g.open, s.close)
	request, gated, err := g.nextRequest(s, refusal)
	switch {
	case !stop() || err != nil:
		s.close()
	case gated:
		g.submit(s, request)
	default:
		g.pass(&passage{socket: s, arrived: time.Now()})
	}
}

// nextRequest reads the start of a request, and all of it if it is one for the gate.
func (g *gate) nextRequest(s *socket, refusal []byte) (request glance, gated bool, err error) {
	_ = s.SetDeadline(time.Now().Add(idleTimeout)) // if it is closed, what follows fails
	if len(refusal) > 0 {
		if _, err := s.Write(refusal); err != nil {
			return request, false, err
		}
	}
	g.connections.track(s, http.StateIdle)
	if err := s.fill(1); err != nil {
		return request, false, err
	}
	g.connections.track(s, http.StateActive)
	if request, gated = g.recognize(s.unread); !gated {
		return request, false, nil
	}
	return request, true, s.fill(request.size)
}

// submit has a request that has been read whole either served or refused. While it waits, its socket has no goroutine.
func (g *gate) submit(s *socket, request glance) {
	// A connection's first request may have waited in the kernel for any time.
	stale := !s.used && g.admission.isSwamped()
	if g.open.Err() != nil || stale && s.hungUp() {
		s.close()
		return
	}
	arrived := time.Now()
	if s.used = true; request.mayContinueAStream(s.unread) || request.mayNeedAnswer(s.unread) {
		go g.pass(&passage{socket: s, arrived: arrived})
		return
	}
	request.caller, request.stale = s, stale
	isHrana, size := request.isHrana, request.size
	answer := func(admitted bool) {
		if admitted {
			go g.pass(&passage{socket: s, arrived: arrived, admitted: true})
		} else {
			g.refuse(s, isHrana, size)
		}
	}
	if g.admission.arrive(arrived, request.plea, answer) {
		answer(true)
	}
}

// pass hands a socket to package http.
func (g *gate) pass(p *passage) {
	_ = p.SetDeadline(time.Time{}) // if it is closed, package http finds that out
	select {
	case g.passed <- p:
	case <-g.open.Done():
		p.close()
	}
}

// recognize reports whether some bytes begin with the head of a request that the gate can refuse.
func (g *gate) recognize(request []byte) (glance, bool) {
	seen, ok := glanceAt(request)
	return seen, ok && seen.size <= largestGated && g.guard.isAuthorized(seen.authorization)
}

// track is an [http.Server.ConnState].
func (g *gate) track(conn net.Conn, state http.ConnState) {
	if p, ok := conn.(*passage); ok && (state == http.StateIdle || state == http.StateActive) {
		if p.between = state == http.StateIdle; p.between {
			p.admitted, p.arrived = false, time.Time{}
		}
		g.connections.track(p.socket, state)
	}
}

// socket is a client's connection, whoever holds it.
type socket struct {
	net.Conn
	gate *gate
	// unread is what has been taken from the connection, and neither refused nor given to package http.
	unread []byte
	used   bool
	closed sync.Once
}

// fill reads until n bytes are unread.
func (s *socket) fill(n int) error {
	if len(s.unread) >= n {
		return nil
	}
	s.unread = slices.Grow(s.unread, max(n, firstBuffer)-len(s.unread))
	read, err := io.ReadAtLeast(s.Conn, s.unread[len(s.unread):cap(s.unread)], n-len(s.unread))
	s.unread = s.unread[:len(s.unread)+read]
	return err
}

func (s *socket) hungUp() bool { return hungUp(s.Conn) }

func (s *socket) Close() (err error) {
	s.closed.Do(func() {
		err = s.Conn.Close()
		s.gate.connections.track(s, http.StateClosed)
		<-s.gate.places
	})
	return err
}

func (s *socket) close() { _ = s.Close() } // nothing is left to tell its client

// passage is a socket for as long as package http holds it.
type passage struct {
	*socket
	// arrived is when the gate read the present request, if it did, and admitted says that admission let that start.
	arrived  time.Time
	admitted bool
	// between says that package http has read nothing since its last reply.
	between bool
	// returning says that closing the passage gives the socket back to the gate.
	returning atomic.Bool
	ended     sync.Once
}

func (p *passage) Read(b []byte) (n int, err error) {
	if len(p.unread) > 0 {
		n = copy(b, p.unread)
		if p.unread = p.unread[n:]; len(p.unread) == 0 {
			p.unread = nil
		}
		return n, nil
	}
	if n, err = p.Conn.Read(b); !p.between {
		return n, err
	}
	if p.between = false; p.gate.admission.isSwamped() {
		if _, ok := p.gate.recognize(b[:n]); ok {
			p.unread = append(make([]byte, 0, max(n, firstBuffer)), b[:n]...)
			p.returning.Store(true)
			return 0, io.EOF
		}
	}
	return n, err
}

func (p *passage) Close() (err error) {
	p.ended.Do(func() {
		if p.returning.Load() {
			p.gate.takeUp(p.socket)
		} else {
			err = p.socket.Close()
		}
	})
	return err
}

type passageKey struct{}

// withPassage is an [http.Server.ConnContext].
func withPassage(ctx context.Context, conn net.Conn) context.Context {
	return context.WithValue(ctx, passageKey{}, conn)
}

func passageOf(r *http.Request) *passage {
	return r.Context().Value(passageKey{}).(*passage) //nolint:forcetypeassert // the gate is the only listener
}
