package relayconn

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strconv"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// maxHints bounds the addresses that are kept for one relay's key beside those where the device should be reachable.
const maxHints = 16

// A relay that has moved may still answer at its name's old IP addresses, where nobody who has just looked it up can call.
// So those are trusted for nameLasts, but only for nameLastsBriefly by storage, or once the relay has missed a peer.
const nameLasts, nameLastsBriefly = 5 * time.Minute, 20 * time.Second

// reach is where a relay's packets go: to which of its addresses, to which IP address of that, and by UDP or TCP.
type reach struct {
	addresses []relayaddr.Address
	address   int
	ips       []netip.AddrPort
	ip        int
	// stale says that the name should be looked up again. The old IP addresses serve until then.
	stale, resolving bool
	resolvedAt       time.Time
	lookupError      error
	// turn counts the times that every address has refused the device. Each time, another of a name's IP addresses is first.
	turn int
	// passWorks says that the relay has taken a hello with the pass of the address in use.
	passWorks bool

	stream   *datagram.Stream
	streamAt time.Time
	dialing  bool
	// byTCP says that the relay's last answer came that way.
	byTCP bool
	// Only the answer to a ping shows that a way works, since what others send may arrive where nothing can leave.
	// reachedAt is the latest, however late it was, and unansweredSince the first ping after that.
	reachedAt, unansweredSince time.Time
	// dials counts those in a row that have failed. Each gets longer, in case the link is only slow.
	dials int
	// fruitlessStreams counts those that have brought nothing, or only refusals.
	fruitlessStreams int

	losing   losing
	lossyUDP lossyUDP
}

func (c *Conn) hasEndpoint() bool { return c.stream != nil || len(c.ips) > 0 }

func (c *Conn) endpoint() datagram.Endpoint {
	if c.stream != nil {
		return datagram.Endpoint{Stream: c.stream}
	}
	return datagram.Endpoint{Addr: c.ips[c.ip]}
}

// learn adds an address. A relay that works where it is stays there, so a wrong hint does no harm.
func (c *Conn) learn(a relayaddr.Address) {
	a.Weight = 1
	if slices.Contains(c.addresses, a) {
		return
	}
	c.makeRoom()
	if c.addresses = append(c.addresses, a); c.down {
		c.useAddress(len(c.addresses) - 1)
		c.failedAt, c.troubleSince, c.set.rehome = time.Time{}, time.Time{}, true
	}
}

// makeRoom forgets the oldest hints. An address in a need stays, or each choice of homes would learn it again, which
// calls for another choice.
func (c *Conn) makeRoom() {
	used, hints := c.address, 0
	for i, a := range slices.Backward(c.addresses) {
		if i == used || c.set.needsAddress(a) {
			continue
		}
		if hints++; hints >= maxHints {
			if c.addresses = slices.Delete(c.addresses, i, i+1); i < c.address {
				c.address--
			}
		}
	}
}

func (c *Conn) useAddress(i int) {
	c.seal()
	if c.addresses[i].Pass != c.Address().Pass {
		c.forgetKey() // so that any answer is to the new pass
		c.passWorks = false
	}
	c.address, c.ips, c.ip = i, nil, 0
	c.set.relist = true
}

func (c *Conn) nextAddress() {
	if len(c.addresses) > 1 {
		c.useAddress((c.address + 1) % len(c.addresses))
	}
}

// leaveRefuser goes on to the next address, or after the last to its name's next IP address, since the refusal may have
// come from some other relay. It reports whether there is either.
func (c *Conn) leaveRefuser() bool {
	if len(c.addresses) == 1 {
		if len(c.ips) <= 1 || c.stream != nil { // the next stream is dialled to another
			return false
		}
		c.seal()
		c.ip, c.answeredTo = (c.ip+1)%len(c.ips), c.counter
		return c.pings < len(c.ips)
	}
	if c.useAddress((c.address + 1) % len(c.addresses)); c.address == 0 {
		c.turn++
	}
	c.answeredTo = c.counter
	return true
}

// doubtName has the name looked up again before the next packet, unless it just has been.
func (c *Conn) doubtName(now time.Time) {
	c.stale = c.stale || now.Sub(c.resolvedAt) >= nameLastsBriefly
}

func (c *Conn) nextEndpoint() {
	if c.resolving || c.stream != nil {
		return
	}
	c.seal()
	if c.ip++; c.ip >= len(c.ips) {
		c.ip = 0
		c.nextAddress()
	}
}

// heardBy settles on the way by which the relay has answered a ping. On a slow link that may be one tried earlier.
func (c *Conn) heardBy(now time.Time, from datagram.Endpoint) {
	c.reachedAt, c.unansweredSince = now, time.Time{}
	if c.byTCP = from.Stream != nil; c.byTCP {
		// A relay that works by UDP is heard at each keepalive. The network may have changed without notice.
		c.set.udpBlocked = now.Sub(c.set.udpAt) > timing.RouteIdle
		return
	}
	c.set.udpAt, c.set.udpBlocked = now, false
	if i := slices.Index(c.ips, from.Addr); i >= 0 {
		c.ip = i
	}
}

// resolve reports whether there is an IP address to send to. A name is looked up in the background.
func (c *Conn) resolve(now time.Time) bool {
	if c.set.Web != nil { // which looks the name up as it dials
		return c.stream != nil
	}
	if c.set.storage {
		c.doubtName(now)
	}
	if len(c.ips) > 0 && !c.stale && now.Sub(c.resolvedAt) < nameLasts || c.resolving {
		return c.hasEndpoint()
	}
	c.stale, c.resolvedAt = false, now
	hostPort := c.Address().HostPort
	if ip, err := netip.ParseAddrPort(hostPort); err == nil {
		c.ips = []netip.AddrPort{netip.AddrPortFrom(ip.Addr().Unmap(), ip.Port())}
		return true
	}
	c.resolving = true
	turn, sent := c.turn, max(c.pings-1, 0)
	c.set.Go(func(ctx context.Context) func(time.Time) {
		ips, err := c.set.lookUp(ctx, hostPort, turn)
		return func(now time.Time) {
			c.resolving, c.lookupError = false, err
			if err != nil || hostPort != c.Address().HostPort {
				return
			}
			waited := len(c.ips) == 0
			c.seal()
			if c.useIPs(now, ips); waited && c.active {
				c.pings = min(c.pings, sent) // the rest never left
				c.ping(now)
				c.release(now)
			}
		}
	})
	return c.hasEndpoint()
}

// useIPs stays at the IP address in use unless the name has left it.
func (c *Conn) useIPs(now time.Time, ips []netip.AddrPort) {
	kept := 0
	if len(c.ips) > 0 {
		kept = slices.Index(ips, c.ips[c.ip])
	}
	if kept >= 0 {
		c.ips, c.ip = ips, kept
		return
	}
	c.takeLeave(now) // callers who are still at the old one look the name up once it misses this device
	c.ips, c.ip = ips, 0
	if c.leaveStream(now); c.active {
		c.ping(now) // at once, since the same relay may be at both, and has just dropped the reservation
	}
}

// lookUp returns a host's addresses with the families in turn, so that one that is broken costs one ping (RFC 8305).
// It begins with the one of a given number.
func (s *Set) lookUp(ctx context.Context, hostPort string, first int) (all []netip.AddrPort, err error) {
	ctx, cancel := context.WithTimeout(ctx, timing.Dial)
	defer cancel()
	host, portText, _ := net.SplitHostPort(hostPort) // the address has been parsed
	port, _ := strconv.ParseUint(portText, 10, 16)
	ips, err := s.lookUpIPs(ctx, "ip", host)
	for len(ips) > 0 {
		i := 0
		if len(all) > 0 {
			i = max(0, slices.IndexFunc(ips, func(ip netip.Addr) bool { return ip.Unmap().Is4() != all[len(all)-1].Addr().Is4() }))
		}
		all, ips = append(all, netip.AddrPortFrom(ips[i].Unmap(), uint16(port))), slices.Delete(ips, i, i+1)
	}
	first %= max(len(all), 1)
	return slices.Concat(all[first:], all[:first]), err
}

// silence explains why nothing has come from the relay.
func (c *Conn) silence() string {
	switch {
	case c.lookupError != nil:
		return "its name can't be looked up: " + c.lookupError.Error()
	case c.heardAt.IsZero():
		return "it doesn't answer; it may be down or blocked, or speak an older version of the protocol"
	default:
		return "it has stopped answering in time"
	}
}

// considerStream tries TCP soon if UDP has never worked on this network, or last failed for this relay. Otherwise it waits until no ping
// has been answered for long, since a crowd that took congestion for a firewall would add its handshakes to the congestion.
func (c *Conn) considerStream(now time.Time) {
	s := c.set
	if c.unansweredSince.IsZero() {
		c.unansweredSince = now
	}
	udpFails := c.pings > 1 && (s.udpAt.IsZero() || c.byTCP || now.Sub(c.unansweredSince) > timing.MinRelayRest)
	if s.Web != nil || udpFails || s.udpBlocked || now.Before(c.lossyUDP.until) {
		c.dialStream(nil)
	}
}

// dialStream opens a stream in the background. It is dropped if UDP answers meanwhile, unless that loses too much.
// Given a packet for a trial, it must first pass that.
func (c *Conn) dialStream(trial []byte) {
	s := c.set
	if s.Serve == nil || c.stream != nil || c.dialing {
		return
	}
	c.dialing = true
	c.dials++
	address, began, patience := c.Address(), time.Now(), task.Backoff(c.dials, timing.AwaitPeer, timing.Dial)
	fruitless, dials := c.fruitlessStreams, c.dials
	s.Go(func(ctx context.Context) func(time.Time) {
		dialing, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		stream, err := s.dial(dialing, address, fruitless, dials)
		if err == nil && trial != nil {
			err = tryStream(ctx, stream, trial)
		}
		return func(now time.Time) {
			if c.dialing = false; err != nil {
				c.lossyUDP.until = time.Time{}
				return
			}
			c.dials = 0
			if trial != nil {
				c.lossyUDP.until = c.lossyUDP.notBefore
			}
			udpWorks := c.reachedAt.After(began) && !now.Before(c.lossyUDP.until)
			if !c.active || udpWorks {
				stream.Close()
				return
			}
			c.useStream(now, stream)
		}
	})
}

// dial opens a stream, after so many that were of no use and so many tries.
func (s *Set) dial(ctx context.Context, a relayaddr.Address, fruitless, dials int) (*datagram.Stream, error) {
	if s.Web != nil && a.Web == "" { // a retired relay may name such a successor
		return nil, errors.ErrUnsupported
	} else if s.Web != nil {
		return s.Web(ctx, a.WebURL())
	}
	// A dial stops at the first IP address that connects, which may be the one at fault.
	ips, err := s.lookUp(ctx, a.HostPort, fruitless+dials-1)
	if err != nil {
		return nil, err
	}
	host, _, _ := net.SplitHostPort(a.HostPort)
	return datagram.Dial(ctx, host, ips)
}

func (c *Conn) useStream(now time.Time, stream *datagram.Stream) {
	c.seal()
	c.stream, c.streamAt, c.confirmed, c.pings, c.observed = stream, now, false, 0, netip.AddrPort{}
	c.meter, c.losing = link.Meter{}, losing{}
	c.set.Go(func(ctx context.Context) func(time.Time) {
		defer context.AfterFunc(ctx, stream.Close)()
		stream.Serve(c.set.Serve)
		return func(now time.Time) {
			if c.stream == stream {
				c.leaveStream(now)
			}
		}
	})
	if c.ping(now); c.set.Web != nil { // there was no other way for them
		c.release(now)
	}
}

// streamIsUntried reports whether a stream is new and has brought nothing yet. Its first answer may only be late, and
// is what would tell the device how long to wait.
func (c *Conn) streamIsUntried(now time.Time) bool {
	return c.reachedAt.Before(c.streamAt) && now.Sub(c.streamAt) < timing.Dial
}

func (c *Conn) leaveStream(now time.Time) {
	c.dropStream()
	if c.confirmed = false; c.active && now.Sub(c.answeredAt) > timing.PingGap {
		c.Check(now)
	}
	c.set.wakeAt(now.Add(timing.PingGap))
}

func (c *Conn) dropStream() {
	if c.stream != nil {
		c.seal()
		c.stream.Close()
		c.stream, c.meter, c.talliedAt = nil, link.Meter{}, time.Time{}
	}
}

// testUDP sends a packet beside a stream. A refusal shows that UDP works again.
func (c *Conn) testUDP(now time.Time) {
	if c.stream == nil || len(c.ips) == 0 || now.Before(c.lossyUDP.until) {
		return
	}
	batch := c.set.Batch()
	i := batch.Add(datagram.Endpoint{Addr: c.ips[c.ip]})
	batch.Packets[i].Data = c.appendTest(batch.Packets[i].Data)
}

// appendTest adds a packet for a connection that can't exist.
func (c *Conn) appendTest(b []byte) []byte {
	c.counter++
	return append(hop.AppendUpHeader(b, hop.KindUp, c.hello.Conn^testBit, c.counter, nil), make([]byte, hop.TagSize)...)
}

// testBit is set in every real connection's id.
const testBit = 1
