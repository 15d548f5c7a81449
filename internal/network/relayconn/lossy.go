package relayconn

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/datagram"
)

// Some networks pass small UDP packets, or a trickle, and drop the rest. Pings are then answered while nothing else gets
// through. So a leg that goes on losing much is tried over TCP. If the link loses those packets too, TCP is far worse
// than UDP, since each loss holds up every session. So a stream carries nothing until it has passed a trial.

const (
	// heavyLoss is more than radios lose, and more than a sender that heeds congestion causes.
	heavyLoss = 0.1
	// A spell of it must lose so many packets, and last so long, to be more than a burst.
	spellPackets = 8
	spellLength  = 3 * time.Second
	// A stream passes if at most one of so many round trips needs a resend. At heavyLoss, one in a hundred does so by chance.
	trialTrips = 32
)

// losing is a spell of heavy loss. The zero value is none.
type losing struct {
	lost        int
	first, last time.Time
	// So many of the largest packets have arrived in it, and been lost.
	full, fullLost int32
}

func (l losing) goesOn(now time.Time) bool { return l.lost > 0 && now.Sub(l.last) <= spellLength }

// lossyUDP is what is remembered of UDP once it has lost too much.
type lossyUDP struct {
	// until is how long streams are preferred to it.
	until time.Time
	// times counts the trials. There is no other before notBefore.
	times     int
	notBefore time.Time
}

// noteLoss takes what has become of UDP's packets since the last tally.
func (c *Conn) noteLoss(now time.Time, change balance) {
	spell, udp, lost := &c.losing, &c.lossyUDP, 0
	switch {
	case c.set.Serve == nil || c.dialing || now.Before(udp.notBefore):
	case now.Sub(c.set.overflowedAt) < timing.LossMemory: // the device itself was behind, and TCP would only turn that into a queue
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
	spell.full, spell.fullLost = spell.full+change.full, spell.fullLost+change.fullLost
	if spell.lost < spellPackets || now.Sub(spell.first) < spellLength {
		return
	}
	udp.times++
	udp.notBefore = now.Add(task.Backoff(udp.times, timing.ConnIdle, timing.MaxRelayRest))
	// To lose nearly every large packet is no matter of chance, and a trial might fail merely for an unsteady delay.
	var trial []byte
	if spell.fullLost >= spellPackets*(spell.full+1) {
		udp.until = udp.notBefore
	} else {
		trial = c.appendTest(nil)
	}
	*spell = losing{}
	c.set.Log.Debug("UDP loses too much, so trying TCP", "relay", c.Address().HostPort, "loss", c.meter.Loss)
	c.dialStream(trial)
}

// tryStream sends a packet that the relay will refuse, again and again. It closes the stream, and fails, if that loses packets.
func tryStream(ctx context.Context, stream *datagram.Stream, packet []byte) error {
	ctx, cancel := context.WithTimeout(ctx, timing.Dial) // which is all the time that the relay gives it
	defer cancel()
	defer context.AfterFunc(ctx, stream.Close)()
	var trips []time.Duration
	for began := time.Now(); len(trips) < trialTrips && time.Since(began) < timing.Dial/2; {
		sent := time.Now()
		if err := stream.Exchange(packet); err != nil {
			stream.Close()
			return err
		}
		trips = append(trips, time.Since(sent))
	}
	slices.Sort(trips)
	// TCP resends a lone segment no sooner than 200 ms after its acknowledgement was due.
	if secondLongest := trips[max(len(trips)-2, 0)]; secondLongest > 2*trips[0]+timing.FirstResend {
		stream.Close()
		return errors.New("TCP loses packets too")
	}
	return nil
}
