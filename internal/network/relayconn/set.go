// Package relayconn is a device's side of its connections to relays: it opens them, keeps reservations, and judges
// which relays work. It knows nothing of peers. Packets and the time go in, and a batch of packets comes out.
// Nothing in it is safe for concurrent use, so its owner calls it under one lock.
package relayconn

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/noisekey"
	"github.com/strandline/strandline/internal/basics/pace"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// maxBatch bounds the packets that wait for the socket.
const maxBatch = 1024

// Options is what a set needs from its owner.
type Options struct {
	Key *noisekey.Key
	Log *slog.Logger
	// Go runs work that blocks, outside the lock, and then what that returns, under it.
	Go func(work func(context.Context) (then func(now time.Time)))
	// Serve takes the packets of a TCP stream, as it does the socket's. Nil forbids TCP.
	Serve func([]datagram.Packet)
	// Web, if set, is the only way to relays, as in a browser.
	Web datagram.WebDialer
}

// Need is a number of reservations to hold, among relays in order of preference.
type Need struct {
	Relays []relayaddr.Address
	Count  int
	// Spares asks for a spare reservation at each of the other relays.
	Spares bool
	// AwaitsCalls asks for quick keepalives while only one of the relays works, since nobody could reach the device once that forgot it.
	AwaitsCalls bool
	// Incidental says that the list is no strand's.
	Incidental bool
}

// Set is all of a device's connections.
type Set struct {
	Options
	// Retries are for relays, and for peers up to their share. LateRetries are for peers that have had it.
	Retries, LateRetries Budget
	// Counts are totals, for metrics.
	Counts struct{ Opened, Failed int64 }
	// Restarted lists the connections whose relay has a new run, until the owner empties it.
	Restarted []*Conn
	// Displaced says that a newer connection with this key has taken a reservation, until the owner clears it.
	Displaced bool

	began time.Time
	conns map[ids.Device]*Conn
	byID  map[uint32]*Conn
	// tended are the connections that are active or kept.
	tended []*Conn
	due    time.Time
	// doubled are the connections whose relay is needed at another address. compare says that there is news of some relay.
	// relist says that some connection has changed its address.
	doubled         []*Conn
	compare, relist bool

	lookUpIPs func(ctx context.Context, network, host string) ([]netip.Addr, error)

	needs        []Need
	storage, hub bool
	keepalive    time.Duration
	// phase is the part of the usual wait after which the next keepalive comes. The first is at random, so that devices
	// that started together don't find a relay dead together.
	phase  float64
	rehome bool
	lapse
	pulling
	// crowdedAt is when a relay that had not failed last told the device to wait.
	// barredAt is when one last said that its own link was full.
	crowdedAt, barredAt time.Time
	refused             bool
	// udpAt is when a relay last answered by UDP on this network. udpBlocked says that lately they have only by TCP.
	udpAt      time.Time
	udpBlocked bool

	batch    *datagram.Batch
	unsealed []*Conn
	nonce    hop.Nonce
}

// NewSet returns a set with no connection.
func NewSet(o Options) *Set {
	return &Set{
		Options: o, began: time.Now(), conns: map[ids.Device]*Conn{}, byID: map[uint32]*Conn{},
		keepalive: timing.Keepalive, phase: rand.Float64(), lookUpIPs: lookUpRoutable, pulling: pulling{pace: pace.Pace{Least: leastPace}},
	}
}

// Conn returns the connection to a relay, which sends nothing until it is used.
func (s *Set) Conn(a relayaddr.Address) *Conn {
	c := s.conns[a.Key]
	if c == nil {
		c = &Conn{set: s}
		s.conns[a.Key] = c
	}
	c.learn(a)
	if second := c.copyAt(a.HostPort); second != nil {
		second.learn(a)
		return second
	}
	return c
}

// IsDown reports whether a relay is known to be [Conn.Down].
func (s *Set) IsDown(a relayaddr.Address) bool {
	c := s.conns[a.Key]
	return c != nil && cmp.Or(c.copyAt(a.HostPort), c).down
}

// WorkingAt returns the connection that works at exactly this address, or nil. Unlike [Set.Conn], it takes no hint.
func (s *Set) WorkingAt(a relayaddr.Address) *Conn {
	if i := slices.IndexFunc(s.tended, func(c *Conn) bool { return c.worksAt(a) }); i >= 0 {
		return s.tended[i]
	}
	return nil
}

// Conns returns the connections to some relays, in order. A retired relay's successor comes straight after it,
// so that all devices rank that alike.
func (s *Set) Conns(relays []relayaddr.Address) (conns []*Conn) {
	for _, a := range relays {
		for c := s.Conn(a); c != nil && !slices.Contains(conns, c); c = c.successor {
			conns = append(conns, c)
		}
	}
	return conns
}

// SetNeeds says where the device should be reachable.
func (s *Set) SetNeeds(needs []Need, storage, hub bool) {
	s.storage, s.Retries.storage, s.LateRetries.storage = storage, storage, storage
	s.needs, s.hub, s.rehome = needs, hub, true
}

func (s *Set) needsAddress(a relayaddr.Address) bool {
	return slices.ContainsFunc(s.needs, func(need Need) bool {
		return slices.ContainsFunc(need.Relays, func(listed relayaddr.Address) bool {
			listed.Weight = a.Weight
			return listed == a
		})
	})
}

// Batch returns the packets that are waiting to leave. The owner may add its own.
func (s *Set) Batch() *datagram.Batch {
	if s.batch == nil {
		s.batch = datagram.NewBatch()
	}
	return s.batch
}

// Waiting counts those packets.
func (s *Set) Waiting() int {
	if s.batch == nil {
		return 0
	}
	return len(s.batch.Packets)
}

// Take hands over the batch, or returns nil if there is none.
func (s *Set) Take() *datagram.Batch {
	for _, c := range s.unsealed {
		c.seal()
	}
	batch := s.batch
	s.batch, s.unsealed = nil, s.unsealed[:0]
	return batch
}

// Receive takes a packet from a relay, and passes the frames that are about peers or records to handle.
func (s *Set) Receive(now time.Time, prefix hop.Prefix, p *datagram.Packet, handle func(*Conn, hop.Frame)) {
	c := s.byID[prefix.Conn.Short()|testBit]
	refusal, refused := hop.ParseRefusal(p.Data)
	switch {
	case c == nil || !c.active:
	case prefix.Kind == hop.KindDown && prefix.IsSpoken():
		c.receive(now, p, handle)
	case prefix.Kind != hop.KindRefusal || !refused || refusal.Counter <= c.answeredTo || refusal.Counter > c.counter:
	case prefix.Conn&testBit != 0:
		if p.Peer.Stream == nil && refusal.Reason == hop.Busy { // so TCP would only add to the crowd
			s.udpAt, s.udpBlocked, c.unansweredSince = now, false, time.Time{}
		}
		c.refused(now, prefix.Version, refusal)
	case c.stream != nil:
		s.udpAt, s.udpBlocked, c.byTCP = now, false, false
		c.leaveStream(now)
	}
}

// Changed says that the device is on another network, so that what it knew of each relay may no longer hold.
func (s *Set) Changed(now time.Time) {
	s.udpAt, s.udpBlocked, s.rehome = time.Time{}, false, true
	for _, c := range s.conns {
		c.failedAt, c.troubleSince, c.stale, c.trip, c.byTCP = time.Time{}, time.Time{}, true, 0, false
		c.leg, c.losing, c.lossyUDP = leg{}, losing{}, lossyUDP{}
		if c.active {
			c.dropStream()
			c.confirmed, c.pings = false, 0
			c.Check(now)
		}
	}
}

// Close says goodbye to every relay. The keys, and what is known of each relay, serve again after the next [Set.Tend].
func (s *Set) Close(now time.Time) {
	for _, c := range s.tended {
		c.close(now)
		c.wanted, c.spare = false, false
	}
	s.tended, s.rehome, s.due, s.phase = nil, true, time.Time{}, rand.Float64()
}

func (s *Set) stamp(now time.Time) uint64 { return uint64(now.Sub(s.began)) + 1 }

func (s *Set) wakeAt(at time.Time) { s.due = timing.Earlier(s.due, at) }

func (s *Set) tend(c *Conn) {
	if !slices.Contains(s.tended, c) {
		s.tended = append(s.tended, c)
	}
}

// HasNews reports whether something has happened that [Set.Tend], or the owner, has yet to act on.
func (s *Set) HasNews() bool { return s.rehome || s.compare || len(s.Restarted) > 0 }

// Due is when [Set.Tend] has something to do next, or the zero time.
func (s *Set) Due() time.Time { return s.due }

// Tend sends the pings that are due, and moves reservations.
func (s *Set) Tend(now time.Time) {
	if s.staysLapsed() {
		return
	}
	for s.rehome || s.compare || !s.due.IsZero() && !now.Before(s.due) {
		rehome := s.rehome
		if s.rehome = false; rehome || s.relist {
			s.listAddresses()
		}
		if s.compareCopies(now); rehome || s.rehome {
			s.chooseHomes(now)
		}
		for _, c := range s.tended {
			c.followScout(now)
		}
		// Keepalives leave together, so that a phone's radio wakes once for them all.
		together := slices.ContainsFunc(s.tended, func(c *Conn) bool { return c.confirmed && !c.down && !c.isQuiet && !now.Before(c.keepaliveAt()) })
		if together && s.lapses(now) {
			return
		}
		s.due = time.Time{}
		for _, c := range s.tended {
			s.wakeAt(c.sendEcho(now))
			s.wakeAt(c.presumeRefusal(now))
			s.wakeAt(c.tend(now, together))
		}
		if together {
			s.phase = 1
		}
		s.tended = slices.DeleteFunc(s.tended, func(c *Conn) bool { return !c.active && !c.kept() })
	}
}

func (c *Conn) keepaliveAt() time.Time {
	since := timing.Earlier(c.sentAt, c.heardAt)
	if c.kept() && c.standing != hop.Reserved {
		since = c.pingAt // only a ping asks for the reservation again, so other traffic can't stand in for one
	}
	return since.Add(max(timing.TryElsewhere, time.Duration(c.set.phase*float64(c.set.keepalive))))
}

// tend does what is due, and returns when to look again. That is zero if a ping is under way, or nothing is to come.
func (c *Conn) tend(now time.Time, keepalives bool) time.Time {
	if c.pings > 0 {
		if at := c.pingAt.Add(c.pingGap()); now.Before(at) {
			return at
		}
		if c.set.Unread(now) > now.Sub(c.pingAt) { // the answer may be in the socket
			return now.Add(timing.PingGap)
		}
		if c.pings < pingsToFail && !c.mayPingAgain(now) {
			return now.Add(timing.MaxResendGap)
		}
		c.missed(now)
		return time.Time{}
	}
	if now.Before(c.busyUntil) {
		return c.busyUntil
	}
	closeAt := c.closeAt()
	if !closeAt.IsZero() && !now.Before(closeAt) {
		c.close(now)
		closeAt = time.Time{}
	}
	var pingAt time.Time
	switch {
	case c.down && c.kept():
		pingAt = timing.Earlier(c.retryAt(c.needed), c.visitAt())
	case c.down || (c.isQuiet || !c.active) && !c.kept():
		return closeAt
	case c.awaitsRoom(now):
		return closeAt
	case !c.confirmed:
		pingAt = now
	default:
		if pingAt = c.keepaliveAt(); keepalives && pingAt.Sub(now) < c.set.keepalive/2 {
			pingAt = now
		}
		if c.losing.goesOn(now) { // what is lost on the way down sets off nothing else
			pingAt = timing.Earlier(pingAt, c.pingAt.Add(timing.TryElsewhere))
		}
	}
	if now.Before(pingAt) {
		return timing.Earlier(pingAt, closeAt)
	}
	if c.active && (c.down || !c.confirmed) && !c.mayPingAgain(now) {
		return now.Add(timing.MaxResendGap)
	}
	restEnd := c.retryAt(c.needed)
	if c.visiting = c.down && now.Before(restEnd); c.visiting {
		c.restEnd = restEnd
	}
	c.testUDP(now)
	c.ping(now)
	return time.Time{}
}

// mayPingAgain goes by the budget, but not for long. Sessions that are stalled on this relay could take every retry, and
// only pings clear its name, or find that it has failed and must be dialled again.
func (c *Conn) mayPingAgain(now time.Time) bool {
	return c.set.Retries.Spend(now) || c.pings > 0 && c.heardAt.After(c.pingAt) || now.Sub(c.pingAt) >= 2*timing.MaxResendGap
}

// closeAt is when the connection will have been unused for too long, or the zero time if it is to stay.
func (c *Conn) closeAt() time.Time {
	switch {
	case c.active && c.leaving && !c.needed:
		return c.usedAt.Add(timing.TryElsewhere)
	case c.active && !c.kept():
		return c.usedAt.Add(timing.ConnIdle)
	default:
		return time.Time{}
	}
}
