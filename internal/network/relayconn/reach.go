package relayconn

import (
	"context"
	"errors"
	"net/netip"
	"slices"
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

// reach is where a relay's packets go: to which of its addresses, to which IP address of that, and by UDP or TCP.
type reach struct {
	addresses []relayaddr.Address
	address   int
	// host is that of the address in use, and hosts has those of all that have been.
	*host
	hosts map[string]*host
	// settled says that the relay has answered at the IP address in use, since that was chosen.
	settled bool
	// scout tries where the name now leads. warned says that the log tells of its failure.
	scout           *Conn
	isScout, warned bool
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
	// fruitless counts the dials and streams that have come to nothing since the relay last answered. A dial stops at the
	// first IP address that connects, which may be the one at fault, so each begins at another.
	fruitless int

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
	if c.addresses = append(c.addresses, a); c.host == nil {
		c.host = newHost(a.HostPort)
		c.hosts = map[string]*host{a.HostPort: c.host}
	} else if c.down {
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
			delete(c.hosts, a.HostPort)
		}
	}
}

func (c *Conn) useAddress(i int) {
	c.seal()
	if c.addresses[i].Pass != c.Address().Pass {
		c.forgetKey() // so that any answer is to the new pass
		c.passWorks = false
	}
	hostPort := c.addresses[i].HostPort
	if c.hosts[hostPort] == nil {
		c.hosts[hostPort] = newHost(hostPort)
	}
	c.address, c.host, c.settled = i, c.hosts[hostPort], false
	c.stale = true
	c.set.relist = true
}

func (c *Conn) nextAddress() {
	if len(c.addresses) > 1 {
		c.useAddress((c.address + 1) % len(c.addresses))
	}
}

// leaveRefuser goes on to the name's next IP address, since the refusal may have come from some other relay, and to
// the next address. It reports whether there is either.
func (c *Conn) leaveRefuser() bool {
	if len(c.addresses) == 1 && (len(c.ips) <= 1 || c.stream != nil) { // the next stream is dialled to another
		return false
	}
	c.nextIP()
	c.nextAddress()
	c.answeredTo = c.counter
	return len(c.addresses) > 1 || c.pings < len(c.ips)
}

func (c *Conn) nextIP() {
	c.seal()
	c.ip, c.settled = (c.ip+1)%max(len(c.ips), 1), false
}

func (c *Conn) nextEndpoint() {
	if c.stream != nil {
		return
	}
	if c.nextIP(); c.ip == 0 {
		c.nextAddress()
	}
}

// heardBy settles on the way by which the relay has answered a ping. On a slow link that may be one tried earlier.
func (c *Conn) heardBy(now time.Time, from datagram.Endpoint) {
	c.reachedAt, c.unansweredSince, c.fruitless = now, time.Time{}, 0
	c.byTCP = from.Stream != nil
	// The relay challenges each change of address. To follow every late answer would keep it doing so for ever.
	if i := slices.Index(c.ips, from.Addr); i >= 0 && (!c.settled || c.byTCP) {
		c.ip, c.proven, c.settled = i, from.Addr, true
	}
	if c.byTCP {
		// A relay that works by UDP is heard at each keepalive. The network may have changed without notice.
		c.set.udpBlocked = now.Sub(c.set.udpAt) > timing.RouteIdle
	} else {
		c.set.udpAt, c.set.udpBlocked = now, false
	}
}

// silence explains why nothing has come from the relay.
func (c *Conn) silence() string {
	switch {
	case c.lookupErrors[ipv4] != nil && (c.lookupErrors[ipv6] != nil || len(c.ips) == 0):
		return "its name can't be looked up: " + c.lookupErrors[ipv4].Error()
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
	patience := timing.MinRelayRest
	if c.heardAt.After(c.unansweredSince) && now.Sub(s.udpAt) < patience {
		patience = timing.RouteIdle // UDP comes from this relay and reaches another, so this one is more likely overloaded
	}
	udpFails := c.pings > 1 && (s.udpAt.IsZero() || c.byTCP || now.Sub(c.unansweredSince) > patience)
	if s.Web != nil || udpFails || s.udpBlocked || now.Before(c.lossyUDP.until) {
		c.dialStream(nil)
	}
}

// dialStream opens a stream in the background. It is dropped if UDP answers meanwhile, unless that loses too much.
// Given a packet for a trial, it must first pass that.
func (c *Conn) dialStream(trial []byte) {
	s := c.set
	if s.Serve == nil || c.stream != nil || c.dialing || s.Web == nil && len(c.ips) == 0 {
		return
	}
	c.dialing = true
	c.dials++
	address, began, patience := c.Address(), time.Now(), task.Backoff(c.dials, timing.AwaitPeer, timing.Dial)
	h, name, ips := c.host, c.name(), c.dialOrder()
	s.Go(func(ctx context.Context) func(time.Time) {
		dialing, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		stream, err := s.dial(dialing, address, name, ips)
		if err == nil && trial != nil {
			err = tryStream(ctx, stream, trial)
		}
		return func(now time.Time) {
			if c.dialing = false; err != nil {
				c.lossyUDP.until = time.Time{}
				c.fruitless++
				return
			}
			c.dials = 0
			if trial != nil {
				c.lossyUDP.until = c.lossyUDP.notBefore
			}
			udpWorks := c.reachedAt.After(began) && !now.Before(c.lossyUDP.until)
			at := stream.Endpoint().Addr
			moved := slices.Contains(ips, at) && !slices.Contains(h.ips, at) // the old copy might answer for good
			if !c.active || udpWorks || moved {
				stream.Close()
				return
			}
			c.useStream(now, stream)
		}
	})
}

func (c *Conn) dialOrder() []netip.AddrPort {
	first := (max(slices.Index(c.ips, c.proven), 0) + c.fruitless) % max(len(c.ips), 1)
	return slices.Concat(c.ips[first:], c.ips[:first])
}

func (s *Set) dial(ctx context.Context, a relayaddr.Address, name string, ips []netip.AddrPort) (*datagram.Stream, error) {
	switch {
	case s.Web == nil:
		return datagram.Dial(ctx, name, ips)
	case a.Web == "": // a retired relay may name such a successor
		return nil, errors.ErrUnsupported
	default:
		return s.Web(ctx, a.WebURL())
	}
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
		if !c.reachedAt.After(c.streamAt) {
			c.fruitless++
		}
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
