package vitals

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/network/wire"
)

const (
	// Severe is a gain that is worth an election at once, though payments wait for it.
	Severe = 250 * time.Millisecond
	// leastGain is the least that a payment must gain by a move. Less is what busy machines differ by from one moment to the next.
	leastGain = 25 * time.Millisecond
	// Equal disks take very different times over a sync, and equal cores over a job. So one has to be so many times as
	// slow as another, and a disk is given the benefit of the doubt on both sides.
	uneven = 2
	// meteredCost keeps the leader's traffic off a connection that someone pays for by the byte.
	meteredCost = time.Second
	// sleepCost keeps the lead off a laptop while another voter will do, since each time that it shuts costs a payment an
	// election. It is less than Severe, so no payment waits for the move.
	sleepCost = 150 * time.Millisecond
)

// clearlySlower is the one comparison by which the lead moves.
func clearlySlower(wait, than time.Duration) bool { return wait-than > max(than/2, leastGain) }

// round is what one moment showed of a panel's voters.
type round struct {
	at  time.Time
	own *wire.Vitals
	// pings has one for each voter, and nil for this node.
	pings []*ping
	// doubt is the most by which it has so far made a leader look slow.
	doubt time.Duration
	// surged says that a surge of work accounted for a slow leader.
	surged bool
	// halved has a bit for each voter whose entries had just fallen off.
	halved uint64
}

// outcome returns how long a ping has taken so far, and the latest figures of its node. A ping that a later one has
// overtaken is not known: it was probably lost in an outage that is over.
func (p *ping) outcome(now time.Time) (trip time.Duration, figures *wire.Vitals, known bool) {
	switch latest := p.to.answered; {
	case p.answer != nil:
		return p.trip, p.answer, true
	case latest == nil:
		return now.Sub(p.sent), nil, true
	default:
		return now.Sub(p.sent), latest.answer, latest.sent.Before(p.sent)
	}
}

// foundOff reports whether a ping's node has answered neither that nor any later one.
func (p *ping) foundOff() bool { return p.to.answered == nil || p.to.answered.sent.Before(p.sent) }

// leadersReach returns the leader's figures, and the least that the round trip to it has taken. If this node leads, that
// is its trip to a majority.
func (r *round) leadersReach(now time.Time, leader int) (trip time.Duration, figures *wire.Vitals, known bool) {
	if p := r.pings[leader]; p != nil {
		return p.outcome(now)
	}
	trip, known = r.toMajority(func(_ int, p *ping) (time.Duration, bool) {
		trip, _, known := p.outcome(now)
		return trip, known
	})
	return trip, r.own, known
}

// rivalsReach is the same for a rival, for which only answers count. This node's majority is without the leader, if the rest
// suffice, since the quicker of two would flatter it wherever links are uneven. Its commits would wait for their disks too.
func (r *round) rivalsReach(leader, rival int) (trip time.Duration, figures *wire.Vitals, known bool) {
	if p := r.pings[rival]; p != nil {
		return p.trip, p.answer, p.answer != nil
	}
	_, restSuffice := r.toMajority(func(voter int, p *ping) (time.Duration, bool) { return 0, voter != leader && !p.foundOff() })
	trip, known = r.toMajority(func(voter int, p *ping) (time.Duration, bool) {
		return p.trip + duration(p.answer.GetSyncUs()), p.answer != nil && (voter != leader || !restSuffice)
	})
	return trip, r.own, known
}

// toMajority returns how long this node takes to hear from the quickest of the others that make a majority with it.
func (r *round) toMajority(takes func(voter int, p *ping) (time.Duration, bool)) (wait time.Duration, known bool) {
	waits := make([]time.Duration, 0, 8)
	for voter, p := range r.pings {
		if p == nil {
			continue
		}
		if wait, counts := takes(voter, p); counts {
			waits = append(waits, wait)
		}
	}
	needed := len(r.pings) / 2
	if len(waits) < needed {
		return 0, false
	}
	slices.Sort(waits)
	return waits[needed-1], true
}

// waits returns what the leader added to a payment's wait at the least, and what a rival would have added at the most.
func (r *round) waits(now time.Time, leader, rival int) (leaders, rivals time.Duration, known bool) {
	leaders, l, knowsLeader := r.leadersReach(now, leader)
	rivals, v, knowsRival := r.rivalsReach(leader, rival)
	leaders += handicap(l) + duration(l.GetSyncUs())/uneven
	rivals += handicap(v) + duration(v.GetSyncUs())*uneven
	if l.GetRelayUs() > 0 && v.GetRelayUs() > 0 {
		leaders += duration(l.GetRelayUs())
		rivals += duration(v.GetRelayUs())
	}
	if l.GetSleeps() && !v.GetSleeps() {
		leaders += sleepCost
	} else if v.GetSleeps() && !l.GetSleeps() {
		rivals += sleepCost
	}
	// The leader's transactions would take as long anywhere else, but on a faster processor, or a disk that reads faster.
	// A rival that has read nothing gets one try, after which it has a figure.
	slowerCore := v.GetJobNs() > 0 && l.GetJobNs()/uneven > v.GetJobNs()
	if slowerCore || clearlySlower(duration(l.GetReadUs()), duration(v.GetReadUs())*uneven) {
		leaders += duration(l.GetWorkUs())
	}
	return leaders, rivals, knowsLeader && knowsRival
}

// hasFarSlowerCore goes by the standard job, which a node's own load hardly lengthens. So no surge excuses this.
func (r *round) hasFarSlowerCore(leader, rival int) bool {
	job := r.figures(rival).GetJobNs()
	return job > 0 && r.figures(leader).GetJobNs()/(uneven*uneven) > job
}

// figures returns what a voter said in the round, or nil.
func (r *round) figures(voter int) *wire.Vitals {
	if p := r.pings[voter]; p != nil {
		return p.answer
	}
	return r.own
}

// apartFromLoad returns the part of the leader's wait that no surge explains. All voters sync the same entries.
func (r *round) apartFromLoad(now time.Time, leader int) time.Duration {
	_, v, _ := r.leadersReach(now, leader)
	return handicap(v) - duration(v.GetLateUs()) + duration(v.GetSyncUs())/uneven
}

func handicap(v *wire.Vitals) time.Duration {
	if v.GetMetered() {
		return duration(v.GetLateUs()) + meteredCost
	}
	return duration(v.GetLateUs())
}
