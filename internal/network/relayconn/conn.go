package relayconn

import (
	"bytes"
	"net/netip"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// maxHeld bounds the frames that wait for a name's lookup, or for a hello to be answered.
const maxHeld = 64

// maxSuccessors bounds the new relays that one relay can make a device keep, and how long a line of them can be.
const maxSuccessors = 6

// Conn is this device's connection to one relay, under any of its addresses. It outlasts sleep.
type Conn struct {
	set *Set
	reach
	health
	leg
	copies
	quiet
	credit

	hello   *hop.Hello
	helloAt time.Time // by the wall clock
	// counter is that of the latest packet. A refusal can only be about one after answeredTo.
	counter, answeredTo uint64
	ticket              []byte
	// active is set from the first packet until the goodbye. While confirmed, packets need no credential.
	active, confirmed bool
	challenge         uint64
	// packet is one more than the index, in the set's batch, of the packet that frames are being added to.
	packet int
	held   []hop.Frame

	// wanted says that the device would like a reservation here, and needed that some pool has none to take its place.
	wanted, needed bool
	// stores says that the device stores a strand which lists the relay.
	stores bool
	// spare says that it would like one only to be found by those who can't use its homes.
	spare            bool
	standing         hop.Standing
	successor        *Conn
	successorAsNamed relayaddr.Address
	successorsNamed  int
	observed         netip.AddrPort
	// relayTime is what the relay's clock said at relayTimeAt.
	relayTime, relayTimeAt time.Time
	order
	// The reservation has been taken back so many times in a row, and is not again before takeBackAt.
	takeBacks  int
	takeBackAt time.Time

	sentAt, heardAt, usedAt time.Time
}

// Address is the address in use.
func (c *Conn) Address() relayaddr.Address { return c.addresses[c.address] }

// Observed is where the relay sees this device's UDP packets come from, if it has said.
func (c *Conn) Observed() netip.AddrPort { return c.observed }

// Run names the run of the relay that spoke last, or is zero.
func (c *Conn) Run() uint64 { return c.run }

// Active reports whether the connection is in use.
func (c *Conn) Active() bool { return c.active }

// Admitted reports whether the relay has taken the pass in use.
func (c *Conn) Admitted() bool { return c.passWorks }

// kept reports whether the connection is to stay open though it isn't used.
func (c *Conn) kept() bool { return c.wanted || c.spare }

// Send adds a frame to the set's batch, and opens the connection if need be. The frame may be lost.
func (c *Conn) Send(now time.Time, f hop.Frame) {
	c.usedAt = now
	// Only the wall clock runs on while a laptop sleeps, and the relay forgets it meanwhile.
	if c.confirmed && now.Round(0).Sub(c.heardAt) > timing.RouteIdle {
		c.confirmed = false
	}
	switch {
	case !c.confirmed || c.isQuiet:
		c.Check(now)
	case c.isDueMeasuring(now):
		c.unmeasured = 0
		c.testUDP(now)
		c.Check(now)
	default:
		c.RenewTime(now)
	}
	if !now.Before(c.busyUntil) {
		c.write(now, &f)
	}
}

// SendProven is like Send, for a frame that a relay takes only once the device has proved its address. On a connection
// that the relay may not know, it waits for the first answer, and so follows the proof.
func (c *Conn) SendProven(now time.Time, f hop.Frame) {
	if c.confirmed {
		c.Send(now, f)
		return
	}
	c.usedAt = now
	c.hold(&f)
	c.Check(now)
}

// open prepares the connection's key, and reports whether there is anywhere to send to.
func (c *Conn) open(now time.Time) bool {
	if !c.active {
		c.active = true
		c.set.tend(c)
		c.set.Counts.Opened++
		if now.Round(0).Sub(c.helloAt) > timing.TicketLife/2 {
			c.forgetKey()
		}
	}
	for c.hello == nil {
		hello, err := hop.NewHello(c.set.Key, c.Address().Key)
		if err != nil {
			c.problem = "its address holds no valid key"
			return false
		}
		if c.set.byID[hello.Conn.Short()] != nil {
			continue
		}
		c.hello, c.helloAt, c.counter = hello, now.Round(0), hop.FirstCounter()
		c.answeredTo, c.askedFrom = c.counter, c.counter
		c.set.byID[hello.Conn.Short()] = c
	}
	return c.resolve(now)
}

func (c *Conn) forgetKey() {
	c.seal()
	if c.hello != nil {
		delete(c.set.byID, c.hello.Conn.Short())
	}
	c.hello, c.ticket, c.confirmed, c.talliedAt = nil, nil, false, time.Time{}
}

func (c *Conn) write(now time.Time, f *hop.Frame) {
	if !c.open(now) {
		c.hold(f)
		return
	}
	batch := c.set.Batch()
	if c.packet > 0 && len(batch.Packets[c.packet-1].Data)+f.Size() > hop.MaxUnsealed {
		batch.Packets[c.packet-1].Data = hop.Pad(batch.Packets[c.packet-1].Data)
		c.seal()
	}
	if c.packet == 0 && !c.startPacket(now, batch, f) {
		return
	}
	p := &batch.Packets[c.packet-1]
	if p.Data[0] != hop.Salted {
		f.Asks, f.Echo = false, false
	}
	p.Data, c.sentAt = f.Append(p.Data), now
	c.expectRefusal(now, f)
}

func (c *Conn) startPacket(now time.Time, batch *datagram.Batch, first *hop.Frame) bool {
	kind, credential := hop.KindUp, []byte(nil)
	switch roomForCredential := len(first.Body) <= hop.MaxFirstBody; {
	case len(batch.Packets) >= maxBatch:
		return false
	case c.confirmed:
	case c.ticket != nil && roomForCredential:
		kind, credential = hop.KindTicket, c.ticket
	case c.ticket != nil: // the ping just before it has carried the ticket
	case roomForCredential:
		kind, credential = hop.KindHello, c.hello.Credential(c.Address().Pass)
	default: // a hello waits its turn at the relay, so this packet would overtake it
		c.hold(first)
		return false
	}
	c.packet = batch.Add(c.endpoint()) + 1
	c.counter++
	c.unmeasured++
	p := &batch.Packets[c.packet-1]
	p.Data = c.hello.AppendHeader(p.Data, kind, c.counter, credential, now)
	c.set.unsealed = append(c.set.unsealed, c)
	return true
}

func (c *Conn) seal() {
	if c.packet > 0 {
		p := &c.set.batch.Packets[c.packet-1]
		p.Data, c.packet = c.hello.Key.SealUp(p.Data, &c.set.nonce), 0
		if c.noteForEcho(p.Data); hop.IsFull(p.Data) {
			c.fullSent++
		}
	}
}

func (c *Conn) hold(f *hop.Frame) {
	if len(c.held) < maxHeld && f.Type != hop.TypePing {
		held := *f
		held.Body = bytes.Clone(f.Body)
		c.held = append(c.held, held)
	}
}

func (c *Conn) release(now time.Time) {
	held := c.held
	c.held = nil
	for i := range held {
		c.write(now, &held[i])
	}
}

// takeLeave says goodbye, so that the relay can tell callers at once that the device has gone.
func (c *Conn) takeLeave(now time.Time) {
	if c.active && !c.isQuiet && c.hello != nil && c.hasEndpoint() && !c.heardAt.IsZero() {
		c.confirmed = true
		c.write(now, &hop.Frame{Type: hop.TypeBye})
	}
	c.seal()
}

func (c *Conn) close(now time.Time) {
	c.takeLeave(now)
	c.active, c.confirmed, c.standing, c.held, c.pings = false, false, hop.Unreserved, nil, 0
	c.unansweredSince, c.refusalAt, c.talliedAt, c.losing, c.quiet = time.Time{}, time.Time{}, time.Time{}, losing{}, quiet{}
	c.dropStream()
}

// receive takes a packet of [hop.KindDown], and passes on the frames that aren't the connection's own business.
func (c *Conn) receive(now time.Time, p *datagram.Packet, handle func(*Conn, hop.Frame)) {
	frames, serial, ok := c.hello.Key.OpenDown(p.Data)
	if !ok || !c.active {
		return
	}
	if serial.Run != c.run && !c.isLaterRun(frames) {
		c.receiveFromAnotherRun(now, frames, handle)
		return
	}
	if serial.Run != c.run {
		c.order = order{run: serial.Run, stamp: c.stamp}
		c.set.Restarted = append(c.set.Restarted, c)
		c.talliedAt = time.Time{}
	}
	c.hello.Salted = c.hello.Salted || p.Data[0] == hop.Salted
	c.received++
	if hop.IsFull(p.Data) {
		c.fullReceived++
	}
	c.unmeasured++
	if serial.Counter > c.highest {
		c.highest, c.heardAt, c.confirmed, c.passWorks = serial.Counter, now, true, true
		c.noteRoom()
	}
	judged, news := false, false
	for f := range hop.Frames(frames) {
		if f.Type == hop.TypeStatus || f.Type == hop.TypeBye || f.Type == hop.TypeAbsent || f.Type == hop.TypeTally || f.Type == hop.TypeJam {
			if !judged {
				judged, news = true, c.advance(serial.Counter)
			}
			if !news {
				continue
			}
		}
		switch f.Type {
		case hop.TypeStatus:
			c.receiveStatus(now, p.Peer, f.Body)
		case hop.TypeTally:
			if tally, ok := hop.ParseTally(f.Body); ok {
				c.noteTally(now, tally)
			}
		case hop.TypeJam:
			c.noteJam(now, f.Body)
		case hop.TypeBye:
			c.fail(now, "it has stopped")
			return
		default:
			if c.usedAt = now; f.Type == hop.TypeAbsent {
				c.doubtName(now)
			}
			handle(c, f)
		}
	}
	if c.held != nil {
		c.release(now)
	}
}

func (c *Conn) receiveStatus(now time.Time, from datagram.Endpoint, body []byte) {
	s, ok := hop.ParseStatus(body)
	if !ok {
		return
	}
	if s.Stamp != 0 { // it answers a ping
		c.heardBy(now, from)
	}
	c.noteStatus(now, s)
}

func (c *Conn) noteStatus(now time.Time, s hop.Status) {
	c.stamp = max(c.stamp, s.Stamp)
	if len(s.Ticket) > 0 {
		c.ticket, c.passWorks = bytes.Clone(s.Ticket), true
	}
	if s.Observed.IsValid() {
		c.observed = s.Observed
	}
	c.relayTime, c.relayTimeAt = time.Unix(int64(s.Time), 0), now
	if s.Standing != c.standing {
		c.standing, c.set.rehome = s.Standing, true
		if s.Standing == hop.Displaced {
			c.set.Displaced = true
			c.set.Log.Warn("another copy of this device is running; stop one of them", "relay", c.Address().HostPort)
		}
	}
	if s.Challenge == 0 { // an address in doubt is told of no successor
		c.noteSuccessor(s.Successor)
	}
	c.answered(now, s)
	c.set.compare = c.set.compare || len(c.set.doubled) > 0 || c.isScout
	// Each packet from an address that the relay doubts draws the challenge, but one answer at a time is enough.
	if s.Challenge != 0 && (s.Challenge != c.challenge || c.pings == 0) {
		c.challenge, c.pings = s.Challenge, 0
		c.ping(now)
	}
}

func (c *Conn) noteSuccessor(address string) {
	var successor *Conn
	a, err := relayaddr.ParseAddress(address)
	if known := c.set.conns[a.Key] != nil; err == nil && a.Key != c.Address().Key && (known || c.successorsNamed < maxSuccessors) {
		if successor = c.set.Conn(a); !known {
			c.successorsNamed++
			successor.successorsNamed = c.successorsNamed
		}
	}
	if c.successorAsNamed = a; successor != c.successor {
		c.successor, c.set.rehome = successor, true
	}
}

// heir returns the address at which a line of successors ends, as far as each has taken the pass that was named.
// It is empty if there is none, or the line is a ring.
func (c *Conn) heir() (address string) {
	for line := []*Conn{c}; c.successor != nil; line = append(line, c) {
		named := c.successorAsNamed
		if c = c.successor; slices.Contains(line, c) {
			return ""
		}
		if !c.passWorks || c.down && !c.leaving || c.Address().Pass != named.Pass {
			break
		}
		address = named.String()
	}
	return address
}
