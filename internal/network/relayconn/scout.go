package relayconn

import (
	"net/netip"
	"slices"
	"time"
)

// A name that leaves the IP address at which its relay works may have followed the relay. Or a filter, a portal or a
// lapsed domain may be answering for it. So the device stays, and sends a scout: a connection that reserves nothing.
// It moves once the relay's key has answered that. See journal/relay-names.md.

// sendScout has the name's IP addresses tried, beginning with the one at an index, in place of any earlier scout's.
func (c *Conn) sendScout(now time.Time, first int) {
	if failed := c.scout != nil && c.scout.down; failed && !c.warned {
		c.warned = true
		c.set.Log.Warn("a relay's name leads to no address at which it answers, so devices that start now may not find it",
			"relay", c.hostPort, "leads_to", c.named, "answers_at", c.proven)
	}
	c.recallScout(now)
	c.scout = &Conn{set: c.set, usedAt: now}
	c.scout.learn(c.Address())
	c.scout.isScout, c.scout.ips = true, slices.Concat(c.named[first:], c.named[:first])
	c.scout.byTCP = true // which may be all that the new site takes
	c.scout.Check(now)
}

func (c *Conn) isScouting() bool { return c.scout != nil && c.scout.active && !c.scout.down }

func (c *Conn) recallScout(now time.Time) {
	if c.scout != nil {
		c.scout.discard(now)
		c.scout = nil
	}
}

// followScout moves the connection to where its scout has been answered, if it has.
func (c *Conn) followScout(now time.Time) {
	scout := c.scout
	if scout == nil || scout.proven == (netip.AddrPort{}) {
		return
	}
	if c.recallScout(now); scout.hostPort != c.hostPort || scout.proven == c.inUse() {
		return
	}
	if scout.run != c.run {
		c.takeLeave(now) // callers who are still at the old copy look the name up once it misses this device
	}
	c.seal()
	c.dropStream()
	c.proven, c.settled, c.byTCP, c.warned = scout.proven, true, scout.byTCP, false
	c.arrange(c.proven)
	if c.confirmed = false; c.active {
		c.pings = 0
		c.ping(now)
	}
}
