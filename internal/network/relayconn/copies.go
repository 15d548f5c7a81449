package relayconn

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/relayaddr"
)

// Two addresses with one key usually lead to one relay, where two connections would take each other's reservation.
// But while a relay is being moved they lead to two copies of it, and a device at one can't be reached through the other.
// So each other address that is needed is tried by a connection that reserves nothing. If another run answers there,
// that connection serves the address from then on, until either copy fails or restarts.

// maxTrialGap is how long a copy that starts at a needed address can go unnoticed.
const maxTrialGap = time.Minute

// copies is what a relay's first connection knows of the other addresses at which the relay is needed.
type copies struct {
	sites []*site
	// listed says that the relay is needed at the address in use.
	listed bool
}

// site is one such address.
type site struct {
	hostPort string
	listed   bool
	// conn is nil between trials. separate says that it has been shown to lead to a copy of its own.
	conn     *Conn
	separate bool
	// run answered there last, and firstRun at the first connection by then. askedAt is when that was.
	run, firstRun uint64
	askedAt       time.Time

	trials int
	due    time.Time
}

// copyAt returns the connection to the separate copy that an address leads to, or nil.
func (c *Conn) copyAt(hostPort string) *Conn {
	if at := c.siteAt(hostPort); at != nil {
		for _, other := range c.sites {
			if other.separate && other.run == at.run {
				return other.conn
			}
		}
	}
	return nil
}

func (c *Conn) siteAt(hostPort string) *site {
	if i := slices.IndexFunc(c.sites, func(at *site) bool { return at.hostPort == hostPort }); i >= 0 {
		return c.sites[i]
	}
	return nil
}

// listAddresses gives each relay a site for every address that is in some need, and not in use.
func (s *Set) listAddresses() {
	listed := map[ids.Device][]relayaddr.Address{}
	for _, need := range s.needs {
		for _, a := range need.Relays {
			if !slices.Contains(listed[a.Key], a) {
				s.Conn(a)
				listed[a.Key] = append(listed[a.Key], a)
			}
		}
	}
	s.doubled, s.relist = s.doubled[:0], false
	for key, c := range s.conns {
		for _, at := range c.sites {
			at.listed = false
		}
		c.listed = false
		for _, a := range listed[key] {
			c.list(a)
		}
		if len(c.sites) > 0 {
			s.doubled = append(s.doubled, c)
		}
	}
}

func (c *Conn) list(a relayaddr.Address) {
	switch at := c.siteAt(a.HostPort); {
	case a.HostPort == c.Address().HostPort:
		c.listed = true
	case at == nil:
		c.sites = append(c.sites, &site{hostPort: a.HostPort, listed: true})
	default:
		at.listed = true
	}
}

func (s *Set) compareCopies(now time.Time) {
	s.compare = false
	for _, c := range s.doubled {
		for _, at := range c.sites {
			c.review(now, at)
		}
		c.sites = slices.DeleteFunc(c.sites, func(at *site) bool { return !at.listed })
		if i := slices.IndexFunc(c.sites, func(at *site) bool { return at.separate }); i >= 0 && (c.down || !c.listed) {
			c.giveWay(now, c.sites[i].conn)
		}
	}
}

// review starts, judges or ends the connection to a site.
func (c *Conn) review(now time.Time, at *site) {
	works := c.active && (!c.down || c.leaving) && !c.answeredAt.IsZero()
	switch other := at.conn; {
	case other == nil:
		// An address that led to a known copy is tried again only rarely, since that costs the relay public-key work.
		if at.listed && works && !now.Before(at.due) && (!c.hasRun(at.run) || now.Sub(at.askedAt) > timing.Rarely) {
			at.trials++
			// It counts as used, or it would be closed as idle before the other copies had answered.
			at.conn, at.askedAt, at.run = &Conn{set: c.set, usedAt: now}, time.Time{}, 0
			at.due = now.Add(task.Backoff(at.trials, timing.MinRelayRest, maxTrialGap))
			for _, a := range c.addresses {
				if a.HostPort == at.hostPort { // strands may differ on the pass
					at.conn.learn(a)
				}
			}
			at.conn.Check(now)
		}
	case !at.listed || other.down || !at.separate && (!works || !other.active):
		c.endSite(now, at)
	case other.answeredAt.IsZero():
	case at.askedAt.IsZero():
		if at.run, at.firstRun, at.askedAt = other.run, c.run, now; c.hasRun(at.run) {
			c.endSite(now, at)
			return
		}
		for _, known := range c.connections() {
			known.pings = 0
			known.ping(now) // what it last heard may be from before a restart
		}
	case other.run != at.run || c.run != at.firstRun:
		c.endSite(now, at)
		at.run, at.due, c.set.compare = 0, now, true
	case !at.separate:
		if c.hasRun(at.run) {
			c.endSite(now, at)
		} else if !slices.ContainsFunc(c.connections(), func(k *Conn) bool { return k.stamp < c.set.stamp(at.askedAt) }) {
			at.separate, at.trials = true, 0
			c.set.rerouted(other)
		}
	}
}

// connections returns one for each copy of the relay.
func (c *Conn) connections() []*Conn {
	all := []*Conn{c}
	for _, at := range c.sites {
		if at.separate {
			all = append(all, at.conn)
		}
	}
	return all
}

func (c *Conn) hasRun(run uint64) bool {
	return slices.ContainsFunc(c.connections(), func(known *Conn) bool { return known.run == run })
}

func (c *Conn) endSite(now time.Time, at *site) {
	if at.separate {
		c.set.rerouted(c)
	}
	if at.conn != nil {
		at.conn.discard(now)
	}
	at.conn, at.separate = nil, false
}

// giveWay makes the connection to another copy the relay's first.
func (c *Conn) giveWay(now time.Time, heir *Conn) {
	for _, at := range c.sites {
		if at.conn != heir {
			c.endSite(now, at)
		}
	}
	for _, a := range c.addresses {
		heir.learn(a)
	}
	c.sites, c.set.conns[c.Address().Key] = nil, heir
	c.discard(now)
	c.set.rerouted(heir)
}

// discard ends a connection that no address leads to any more, and sends its routes elsewhere.
func (c *Conn) discard(now time.Time) {
	c.recallScout(now)
	c.close(now)
	c.forgetKey()
	c.wanted, c.spare, c.down = false, false, true
	c.failures++
	for _, first := range c.set.conns {
		for _, retired := range first.connections() {
			if retired.successor == c {
				retired.successor = c.set.conns[c.Address().Key]
			}
		}
	}
}

// rerouted says that a connection has taken over an address, and so may lack the records that were filed there.
func (s *Set) rerouted(c *Conn) {
	s.Restarted, s.rehome = append(s.Restarted, c), true
}
