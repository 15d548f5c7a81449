package relayconn

import (
	"cmp"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/pace"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
	"github.com/strandline/strandline/internal/network/hop"
)

// A host that is short of time pulls its visitors from its relays. Each relay may have a small window of visits under way,
// whose places the host gives back at one pace for all of them. See docs/formats/visits.md.

const (
	// allWindows is about how many visits all relays together may have under way, beside those that the round trip takes.
	allWindows = 24
	// leastWindow and mostWindow bound one relay's part of that.
	leastWindow, mostWindow = 2, 8
	// packetsPerTurn is several times what one visit brings, or visitors would earn their own turns.
	packetsPerTurn = 32
	// leastPace is how many visitors a host takes a second, whatever its wait.
	leastPace = 5
	// pullGap is how often places are given back while some are owed.
	pullGap = 5 * timing.Granularity
)

// credit is one relay's.
type credit struct {
	// Sender is that of the latest frame that the relay has passed on, or zero if no session names it. A mark may follow in another packet.
	Sender ids.Device
	// read is the latest mark. So many of the visits up to it have yet to be given back.
	read hop.Mark
	owed int
	// granted is the latest grant, which left at grantedAt.
	granted   hop.Grant
	grantedAt time.Time
	// holds says that the relay may be going by a grant.
	holds bool
	// presumedAt is when the relay last began to hold visitors back unasked.
	presumedAt time.Time
	// visits counts those that have been given back, and fades by half each second from fadedAt.
	visits    float64
	fadedAt   time.Time
	leastTrip time.Duration
}

// pulling is the host's part.
type pulling struct {
	pace pace.Pace
	// next is the index, among the tended connections, of the one whose turn it is.
	next int
	// waited is how long the latest packet had lain in the socket when it was read, at readAt.
	waited time.Duration
	readAt time.Time
	// overflows is the socket's last count of the packets that it had no room for, which changed at overflowedAt.
	overflows    uint32
	overflowedAt time.Time
}

// NoteRead takes the first packet of a batch. A socket that has had to drop some counts as a long queue, however small it is.
func (s *Set) NoteRead(now time.Time, p *datagram.Packet) {
	if p.Peer.Stream != nil {
		return
	}
	s.waited, s.readAt = min(max(p.Waited, 0), timing.Search), now // the system goes by the wall clock
	if p.Overflows != 0 && p.Overflows != s.overflows {
		s.overflows, s.overflowedAt, s.waited = p.Overflows, now, max(s.waited, timing.LineWait)
	}
}

// Unread is how long a packet that came now would lie in the socket.
func (s *Set) Unread(now time.Time) time.Duration {
	if now.Sub(s.readAt) > min(2*s.waited, timing.LineWait) { // by then, any that were behind the latest would have been read
		return 0
	}
	return s.waited
}

// Served counts a live packet that the host has read. Floods, direct paths and older relays ask for no credit, and this
// leaves visitors a share beside them.
func (s *Set) Served() { s.pace.Earn(1.0 / packetsPerTurn) }

// Marked takes a relay's mark. If that follows a stranger's frame, the visit costs the host little, and takes no turn.
func (c *Conn) Marked(now time.Time, body []byte, stranger bool) {
	mark, ok := hop.ParseMark(body)
	news := int(int32(mark - c.read))
	switch {
	case !ok: // a [hop.Nudge]. A ping with no body draws no packet.
		c.write(now, &hop.Frame{Type: hop.TypePing})
		return
	case news <= 0 && news > -1<<10:
		if news == 0 {
			c.grantedAt, c.holds = time.Time{}, true // the relay repeats it, so a grant or a release may have been lost
		}
		return
	case !c.goesByCredit(now) || news < 0 || news > c.window(): // it has a new count, or had no grant
		news = 1
	}
	if c.read = mark; stranger {
		news--
		c.visits++
	}
	c.owed = min(c.owed+news, c.window())
}

// Presumed takes a relay's word that it has held visitors back while the host was silent, and now waits for credit.
func (c *Conn) Presumed(now time.Time) { c.presumedAt = now }

// goesByCredit reports whether the relay is to be sent grants. No relay's word slows the visitors of another.
func (c *Conn) goesByCredit(now time.Time) bool {
	return c.set.pace.Pressed() || now.Sub(c.presumedAt) < timing.GrantLife
}

func (c *Conn) window() int {
	trip := cmp.Or(c.leastTrip, timing.PingGap)
	return min(min(max(allWindows/max(len(c.set.tended), 1), leastWindow), mostWindow)+int(2*c.visits*trip.Seconds()), 255)
}

// Pressed reports whether the device is holding its visitors back.
func (s *Set) Pressed() bool { return s.pace.Pressed() }

// Pull is given the wait that a payment would meet in this host now, beyond the socket. It gives back the places that are due, tells the relays,
// and returns when to call it again, or the zero time.
func (s *Set) Pull(now time.Time, wait time.Duration) (again time.Time) {
	s.pace.Observe(now, wait+s.Unread(now))
	for idle := 0; idle < len(s.tended); s.next++ {
		s.next %= len(s.tended)
		if c := s.tended[s.next]; c.owed == 0 {
			idle++
		} else if s.pace.Take() {
			c.owed, c.visits, idle = c.owed-1, c.visits+1, 0
		} else {
			again = now.Add(pullGap)
			break
		}
	}
	for _, c := range s.tended {
		if c.goesByCredit(now) {
			c.renewCredit(now)
		} else if c.holds {
			c.holds = false
			c.write(now, new(hop.Release))
		}
	}
	if !s.pace.Pressed() {
		return time.Time{}
	}
	return cmp.Or(again, now.Add(pace.Interval))
}

func (c *Conn) renewCredit(now time.Time) {
	c.visits, c.fadedAt = float64(timing.Fade(time.Duration(c.visits*1e6), now.Sub(c.fadedAt), time.Second))/1e6, now
	if c.trip > 0 && (c.trip < c.leastTrip || c.leastTrip == 0) {
		c.leastTrip = c.trip
	}
	if c.hello == nil || !c.hello.Salted || !c.active { // one that is down may only seem so, to a host that reads its answers late
		return
	}
	grant := hop.Grant{Read: c.read, Visits: uint8(max(c.window()-c.owed, 0))}
	more := int32(grant.Read+hop.Mark(grant.Visits)-c.granted.Read-hop.Mark(c.granted.Visits)) > 0
	if more || now.Sub(c.grantedAt) > timing.GrantLife/4 {
		c.granted, c.grantedAt, c.holds = grant, now, true
		c.write(now, new(grant.Frame()))
	}
}
