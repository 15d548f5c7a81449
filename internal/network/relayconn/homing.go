package relayconn

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/hop"
)

// chooseHomes walks down each ranking until it has enough relays that work. The device goes on wanting those that
// it passed over, and so returns when they do. Otherwise it would drift to where no fellow member looks for it.
func (s *Set) chooseHomes(now time.Time) {
	var wanted, needed, spare, stores []*Conn
	s.keepalive = timing.Keepalive
	standIns := standIns{}
	for _, need := range s.needs {
		conns, homes, passed := s.Conns(need.Relays), 0, 0
		if !need.Incidental {
			standIns.offer(conns)
		}
		for ; passed < len(conns) && homes < need.Count; passed++ {
			if conns[passed].canBeHome() {
				homes++
			}
		}
		if s.hub || (need.AwaitsCalls && homes == 1) {
			s.keepalive = timing.HubKeepalive
		}
		if wanted = append(wanted, conns[:passed]...); need.Spares {
			spare, stores = append(spare, conns[passed:]...), append(stores, conns...)
		}
		needed = append(needed, need.indispensable(conns, passed)...)
	}
	for _, first := range s.conns {
		for _, c := range first.connections() {
			c.standIns = standIns[c].conns
		}
	}
	for _, c := range slices.Concat(wanted, spare) {
		s.tend(c)
	}
	for _, c := range s.tended {
		was, wasKept := c.wanted, c.kept()
		c.wanted, c.needed, c.spare = slices.Contains(wanted, c), slices.Contains(needed, c), slices.Contains(spare, c)
		c.stores = slices.Contains(stores, c)
		switch {
		case wasKept && !c.kept():
			c.usedAt = now // callers may be on their way, so the reservation lasts until the next ping
		case (!was && c.wanted || !wasKept && c.spare) && c.active && !c.down:
			c.pings = 0
			c.ping(now)
		}
	}
}

// indispensable returns those of a need's connections whose place no other can take. It wants so many of the first.
func (need Need) indispensable(conns []*Conn, wanted int) (needed []*Conn) {
	homeless := !slices.ContainsFunc(conns, func(c *Conn) bool { return !c.down && c.standing == hop.Reserved })
	for i, c := range conns {
		// Some members may be unable to follow a successor, so storage stays at a retired relay for as long as that is listed.
		if homeless && i < wanted || need.Spares && c.successor != nil {
			needed = append(needed, c)
		}
	}
	return needed
}

// standIns holds, for each relay, the list that would be worst off without it, and the round trip that would be left there.
type standIns map[*Conn]struct {
	conns []*Conn
	left  time.Duration
}

func (s standIns) offer(conns []*Conn) {
	for i, c := range conns {
		left := cmp.Or(shortestTrip(shortestTrip(0, conns[:i]), conns[i+1:]), math.MaxInt64)
		if worst := s[c]; left > worst.left {
			worst.conns, worst.left = conns, left
			s[c] = worst
		}
	}
}

// TakeBack starts a new connection if this one has been displaced, since a relay gives the place to the newest.
func (c *Conn) TakeBack(now time.Time) {
	if c.standing != hop.Displaced || now.Before(c.takeBackAt) {
		return
	}
	if c.takeBacks++; now.Sub(c.takeBackAt) > timing.Rarely {
		c.takeBacks = 1
	}
	c.takeBackAt = now.Add(task.Backoff(c.takeBacks, timing.Keepalive, timing.MaxRelayRest))
	c.close(now)
	c.forgetKey()
	c.set.rehome = true
}

func (c *Conn) canBeHome() bool {
	return !c.down && c.standing != hop.Full && c.standing != hop.Displaced
}

// recovered gives every relay another try when the first of them comes back, since it was probably this device that
// had been cut off.
func (s *Set) recovered(first *Conn) {
	if slices.ContainsFunc(s.tended, func(c *Conn) bool { return c != first && !c.down && c.confirmed }) {
		return
	}
	for _, c := range s.conns {
		if c.down && !c.leaving {
			c.failedAt, c.troubleSince = time.Time{}, time.Time{}
		}
	}
}
