package relayconn

import (
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
)

// Some networks pass small UDP packets, or a trickle, and drop the rest. Pings are then answered while nothing else gets
// through. So a leg that goes on losing much is tried over TCP, and stays there unless that proves worse.

const (
	// heavyLoss is more than radios lose, and more than a sender that heeds congestion causes.
	heavyLoss = 0.1
	// A spell of it must lose so many packets, and last so long, to be more than a burst.
	spellPackets = 8
	spellLength  = 3 * time.Second
)

// losing is a spell of heavy loss. The zero value is none.
type losing struct {
	lost        int
	first, last time.Time
}

func (l losing) goesOn(now time.Time) bool { return l.lost > 0 && now.Sub(l.last) <= spellLength }

// lossyUDP is what is remembered of UDP once it has been left for that reason.
type lossyUDP struct {
	// wait is what the stream must beat, and until when that is believed.
	wait  time.Duration
	until time.Time
	// times counts how often it has been left. It is not left again before notBefore, even if the stream was worse.
	times     int
	notBefore time.Time
}

// noteLoss takes what has become of UDP's packets since the last tally.
func (c *Conn) noteLoss(now time.Time, change balance) {
	spell, udp, lost := &c.losing, &c.lossyUDP, 0
	switch {
	case c.set.Serve == nil || now.Before(udp.notBefore):
	case c.meter.Loss >= heavyLoss:
		lost = int(change.lost)
	case change.fullLost > change.full: // however many small ones arrive
		lost = int(change.fullLost)
	}
	if lost <= 0 {
		return
	}
	if !spell.goesOn(now) {
		*spell = losing{first: now}
	}
	spell.lost, spell.last = spell.lost+lost, now
	if spell.lost < spellPackets || now.Sub(spell.first) < spellLength {
		return
	}
	udp.times++
	udp.wait, udp.until = c.meter.Wait(), now.Add(task.Backoff(udp.times, timing.ConnIdle, timing.MaxRelayRest))
	udp.notBefore, *spell = udp.until, losing{}
	c.set.Log.Debug("UDP loses too much, so trying TCP", "relay", c.Address().HostPort, "loss", c.meter.Loss)
	c.dialStream()
}
