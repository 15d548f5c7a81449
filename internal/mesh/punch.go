package mesh

import (
	"bytes"
	"context"
	"crypto/rand"
	"net/netip"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/leg"
	"github.com/strandline/strandline/internal/mesh/meshpb"
	"github.com/strandline/strandline/internal/task"
)

// The caller of a relayed session offers its addresses, and dials the callee's as soon as the answer comes. The callee
// sends its first packet at the same moment, half a round trip after answering, since some NATs give a port away if
// a packet comes in before one has gone out. If that fails the callee dials too, which is what a symmetric NAT needs
// to reach a public address.
const (
	// punchAfter is how many messages make a direct path worth its handshakes. A probe and its answer don't.
	punchAfter    = 4
	answerTimeout = time.Second
	reverseAfter  = 500 * time.Millisecond
	punchTimeout  = 2500 * time.Millisecond
	// eagerPunches is how many attempts are made even if the traffic has stopped.
	eagerPunches    = 3
	maxPunchBackoff = 10 * time.Minute
	// maxAnswering leaves room for a peer that restarts while its last offer is still being tried.
	maxAnswering = 3
	maxAddresses = 6
	tokenBytes   = 16
	// unusedDirect is how long a direct connection is kept with no session.
	unusedDirect = 3 * time.Second
)

// punching is the state of a peer's search for a direct path.
type punching struct {
	messages  int // since the last attempt
	failures  int
	notBefore time.Time
	token     []byte // of the offer in progress
	answers   chan []netip.AddrPort
	answering int // offers being answered
}

// directPath returns the direct connection in use, or nil. The caller holds the lock.
func (p *peer) directPath() *directPath {
	if s := p.current[live]; s != nil {
		return s.route.direct
	}
	return nil
}

func (p *peer) punchWhenDue(next *earliest) {
	s, state, up := p.current[live], &p.punch, p.up
	eager := state.failures > 0 && state.failures < eagerPunches
	if up.options.RelayedOnly || !s.outbound || s.route.isDirect() || state.token != nil ||
		(state.messages < punchAfter && !eager) || !next.reached(state.notBefore) || !up.directory.knows(p.id) {
		return
	}
	// A punch is several handshakes at each end, and nobody is waiting for it.
	if allowance := up.allowance(); allowance > hedge {
		next.reached(next.now.Add(allowance))
		return
	}
	state.token, state.answers = make([]byte, tokenBytes), make(chan []netip.AddrPort, 1)
	rand.Read(state.token)
	go func(token []byte, answers chan []netip.AddrPort) {
		worked := p.offer(token, answers)
		p.mu.Lock()
		defer p.mu.Unlock()
		state.token, state.messages = nil, 0
		if state.failures++; worked {
			state.failures = 0
		}
		state.notBefore = time.Now().Add(jitter(task.Backoff(2*state.failures-1, 250*time.Millisecond, maxPunchBackoff)))
		if s := p.current[live]; s != nil {
			s.arm(state.notBefore)
		}
	}(state.token, state.answers)
}

func (p *peer) offer(token []byte, answers chan []netip.AddrPort) bool {
	name, forget := p.up.expect(token)
	defer forget()
	p.sendPunch(token, false)
	select {
	case addresses := <-answers:
		return p.dialDirect(name, addresses)
	case <-time.After(answerTimeout):
	case <-p.up.ctx.Done():
	}
	return false
}

func (p *peer) sendPunch(token []byte, answer bool) {
	punch := &meshpb.Punch{Token: token, Answer: answer}
	for _, a := range p.up.ownAddresses() {
		b, _ := a.MarshalBinary() // never fails
		punch.Addresses = append(punch.Addresses, b)
	}
	if message, err := proto.Marshal(punch); err == nil {
		p.send(control, message)
	}
}

// receivePunch takes an offer or an answer from a device in a circle.
func (p *peer) receivePunch(message []byte) {
	var punch meshpb.Punch
	if p.up.options.RelayedOnly || proto.Unmarshal(message, &punch) != nil || len(punch.GetToken()) != tokenBytes {
		return
	}
	addresses := dialable(punch.GetAddresses(), p.up.isOnLoopback())
	p.mu.Lock()
	defer p.mu.Unlock()
	switch state := &p.punch; {
	case punch.GetAnswer() && bytes.Equal(punch.GetToken(), state.token):
		select {
		case state.answers <- addresses:
		default:
		}
	case !punch.GetAnswer() && state.answering < maxAnswering && p.current[live] != nil:
		state.answering++
		go p.answerOffer(punch.GetToken(), addresses, p.current[live].roundTrip)
	}
}

func (p *peer) answerOffer(token []byte, addresses []netip.AddrPort, roundTrip time.Duration) {
	name, forget := p.up.expect(token)
	defer forget()
	p.sendPunch(token, true)
	if p.pause(min(roundTrip/2, answerTimeout), nil) {
		for _, a := range addresses {
			p.up.endpoint.Punch(a)
		}
	}
	if p.pause(reverseAfter+min(roundTrip, answerTimeout), nil) && !p.isDirect() {
		p.dialDirect(name, addresses)
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	p.punch.answering--
}

func (p *peer) isDirect() bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.directPath() != nil
}

// dialDirect dials every address, makes a session on the first to answer, and reports whether the path is now direct.
func (p *peer) dialDirect(name string, addresses []netip.AddrPort) bool {
	ctx, cancel := context.WithTimeout(p.up.ctx, punchTimeout)
	defer cancel()
	var dials sync.WaitGroup
	var first sync.Once
	for _, a := range addresses {
		dials.Go(func() {
			conn, err := p.up.endpoint.Dial(ctx, leg.Target{HostPort: a.String(), Key: p.id, Name: name, Direct: true})
			if err != nil {
				return
			}
			first.Do(func() {
				cancel()
				if direct := p.up.keepDirect(conn); direct != nil && p.startAttemptAndWait(route{direct: direct}) {
					conn = nil
				}
			})
			if conn != nil {
				conn.Close(0)
			}
		})
	}
	dials.Wait()
	if ctx.Err() == nil { // every dial was refused, and the other end may yet call
		p.pause(2*reverseAfter, nil)
	}
	return p.isDirect()
}

func (p *peer) startAttemptAndWait(r route) bool {
	result := make(chan error, 1)
	return p.startAttempt(live, r, result) && <-result == nil
}

// dialable returns the addresses worth trying. Loopback is only for devices that reach their relays by it.
func dialable(encoded [][]byte, loopback bool) (addresses []netip.AddrPort) {
	for _, b := range encoded {
		var a netip.AddrPort
		if a.UnmarshalBinary(b) != nil || a.Port() == 0 || a.Addr().Zone() != "" || len(addresses) == maxAddresses {
			continue
		}
		if a.Addr().IsGlobalUnicast() || (loopback && a.Addr().IsLoopback()) {
			addresses = append(addresses, a)
		}
	}
	return addresses
}

// observed returns this device's addresses as relays see them over UDP, and whether all of them see it on loopback.
func (up *uplink) observed() (addresses []netip.AddrPort, loopback bool) {
	up.mu.Lock()
	defer up.mu.Unlock()
	loopback = true
	for _, st := range up.stations {
		a := st.standing.Observed
		if !a.IsValid() || st.silent {
			continue
		}
		loopback = loopback && st.client.Remote().Addr().IsLoopback()
		// A symmetric NAT shows each relay another port, and none of them is of use.
		if st.client.OverUDP() && !slices.ContainsFunc(addresses, func(b netip.AddrPort) bool { return b.Addr() == a.Addr() }) {
			addresses = append(addresses, a)
		}
	}
	return addresses, loopback
}

func (up *uplink) isOnLoopback() bool {
	_, loopback := up.observed()
	return loopback
}

func (up *uplink) ownAddresses() []netip.AddrPort {
	addresses, loopback := up.observed()
	if loopback {
		return addresses
	}
	bound := up.endpoint.Local()
	local := []netip.Addr{bound.Addr()}
	if bound.Addr().IsUnspecified() {
		local = leg.InterfaceAddresses()
	}
	for _, ip := range local {
		if a := netip.AddrPortFrom(ip, bound.Port()); !slices.Contains(addresses, a) {
			addresses = append(addresses, a)
		}
	}
	return addresses[:min(len(addresses), maxAddresses)]
}

// expect lets in callers who know token, until forget is called. Nobody else gets as far as this device's key.
func (up *uplink) expect(token []byte) (name string, forget func()) {
	name = ids.Encoding.EncodeToString(token)
	up.mu.Lock()
	defer up.mu.Unlock()
	up.tokens[name] = struct{}{}
	return name, func() {
		up.mu.Lock()
		defer up.mu.Unlock()
		delete(up.tokens, name)
	}
}

func (up *uplink) isPunching() bool {
	up.mu.Lock()
	defer up.mu.Unlock()
	return len(up.tokens) > 0
}

func (up *uplink) expects(name string) bool {
	up.mu.Lock()
	defer up.mu.Unlock()
	_, ok := up.tokens[name]
	return ok
}

func (up *uplink) acceptDirect(conn leg.Conn) {
	if !up.directory.knows(conn.Peer()) || up.keepDirect(conn) == nil {
		conn.Close(0)
	}
}

// directPath is a connection straight to a peer. It closes itself when no session has used it for a while.
type directPath struct {
	conn leg.Conn

	mu     sync.Mutex
	users  int
	unused *time.Timer
}

// keepDirect answers calls on a connection until it ends. It returns nil if the uplink is closing.
func (up *uplink) keepDirect(conn leg.Conn) *directPath {
	up.mu.Lock()
	defer up.mu.Unlock()
	if up.ctx.Err() != nil {
		return nil
	}
	up.directs[conn] = struct{}{}
	d := &directPath{conn: conn, unused: time.AfterFunc(unusedDirect, func() { conn.Close(0) })}
	go func() {
		for stream, err := conn.Accept(); err == nil; stream, err = conn.Accept() {
			up.answer(conn.Peer(), stream, route{direct: d})
		}
		up.mu.Lock()
		defer up.mu.Unlock()
		delete(up.directs, conn)
	}()
	return d
}

func (d *directPath) open(first []byte) (leg.Stream, error) {
	stream, err := d.conn.Open()
	if err != nil {
		return nil, err
	}
	if _, err := stream.Write(first); err != nil {
		stream.Reset()
		return nil, err
	}
	return stream, nil
}

func (d *directPath) retain() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.users++
	d.unused.Stop()
}

func (d *directPath) release() {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.users--; d.users == 0 {
		d.unused.Reset(unusedDirect)
	}
}
