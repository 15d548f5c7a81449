package vitals

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
)

// A host that has too little time for its strands still answers pings promptly, since those go before payments, and its
// processor need not be much slower than another. So each node also says how often work waits for its cores, and a voter
// that seldom has a line relieves a leader that mostly has one. It takes a little at a time, and so stops as soon as the
// one has caught up or the other has begun to fill. If all have lines, nothing moves.
const (
	// crowdedAt is the wait for a core that counts as a line. A node that keeps up stays well under it.
	crowdedAt = 5 * time.Millisecond
	// Lines are counted over about lately, which outlasts a short collection, and over justNow, which shows what a move has done.
	lately, justNow = 10 * time.Second, 2 * time.Second
	// A part of a rival's worst spell is held against it for longer, or one that is about to collect would relieve one that
	// has nearly finished.
	heldPart, heldFor = 0.5, time.Minute
	// A leader needs relief if it has a line uneven times as often as its rival, and clearlyOftener more, in thousandths.
	clearlyOftener = 333
	// reliefTakes is how long a voter would need for all the work that it sees a leader do, and reliefGap bounds its elections.
	reliefTakes, reliefGap = 64 * time.Second, 50 * time.Millisecond
	// A strand with over heaviestShare of that work stays, since it may be what fills its leader, and would fill the next.
	heaviestShare = 1.0 / 4
)

// crowding is the share of its time in which this node has had a line for its cores, as of at.
type crowding struct {
	lately, justNow, held float64
	at                    time.Time
}

// note takes a sample, which stands for up to a second. A node that is looked at less often has had little to do.
func (c *crowding) note(now time.Time, lag time.Duration) {
	gap, crowded := now.Sub(c.at), time.Duration(0)
	if lag >= crowdedAt {
		crowded = min(gap, time.Second+lag)
	}
	c.lately = c.lately*faded(gap, lately) + 1 - faded(crowded, lately)
	c.justNow = c.justNow*faded(gap, justNow) + 1 - faded(crowded, justNow)
	c.held, c.at = max(c.held*faded(gap, heldFor), heldPart*c.lately), now
}

func (c *crowding) report(now time.Time) *wire.Crowding {
	a, b := c.lately*faded(now.Sub(c.at), lately), c.justNow*faded(now.Sub(c.at), justNow)
	return &wire.Crowding{Least: uint32(1000 * min(a, b)), Most: uint32(1000 * max(a, b, c.held*faded(now.Sub(c.at), heldFor)))}
}

// Work is the bytes of the latest entries of one strand or several. The zero Work is none.
type Work struct {
	bytes float64
	at    time.Time
}

// Add notes an entry.
func (w *Work) Add(now time.Time, bytes int) { w.bytes, w.at = w.asOf(now)+float64(bytes), now }

func (w *Work) asOf(now time.Time) float64 { return w.bytes * faded(now.Sub(w.at), lately) }

// crowdingOf returns a voter's, or nil if it has not just said, as an earlier release never does.
func (p *Panel) crowdingOf(now time.Time, place int) *wire.Crowding {
	f := p.voters[place].fellow
	switch {
	case f == nil:
		return p.monitor.crowding.report(now)
	case f.answered != nil && now.Sub(f.answered.sent) < timing.Search:
		return f.answered.answer.GetCrowding()
	default:
		return nil
	}
}

// hasRoomFor reports whether a rival has the time that a leader lacks.
func (p *Panel) hasRoomFor(now time.Time, leader, rival int) bool {
	leaders := p.crowdingOf(now, leader).GetLeast()
	if leaders <= clearlyOftener {
		return false
	}
	rivals := p.crowdingOf(now, rival)
	return rivals != nil && leaders > uneven*rivals.GetMost()+clearlyOftener
}

// MayRelieve reports whether this node, too, finds that a rival has the time that a leader lacks.
func (p *Panel) MayRelieve(now time.Time, rival, leader ids.Device) (may bool) {
	p.about(leader, func(place int) {
		other := p.placeOf(rival)
		may = other >= 0 && p.hasRoomFor(now, place, other)
	})
	return may
}

// wouldKeep reports whether this node would hold a lead that it took, and not be outdone for some other slowness.
func (p *Panel) wouldKeep(now time.Time, leader int) bool {
	own, others := p.waits(now, p.self, leader, shortSpan)
	sleeps := slices.ContainsFunc(p.rounds, func(r *round) bool { return r.own.GetSleeps() })
	return len(own) > 0 && !sleeps && p.voters[p.self].atLeast(now) == 0 && !clearlySlower(own[len(own)/2], others[len(own)/2])
}

// Relieves reports whether this node should now take a strand, which has had some work, from a leader that is short of time.
func (p *Panel) Relieves(now time.Time, leader ids.Device, strand *Work) (takes bool) {
	p.about(leader, func(place int) {
		f := p.voters[place].fellow
		if f == nil || now.Before(f.relieveAt) || !p.hasRoomFor(now, place, p.self) {
			return
		}
		share := strand.asOf(now) / max(f.work.asOf(now), 1)
		if share > heaviestShare {
			return
		}
		f.relieveAt = now.Add(reliefGap)
		if takes = p.wouldKeep(now, place); takes {
			f.relieveAt = f.relieveAt.Add(time.Duration(share * float64(reliefTakes)))
		} else if len(p.rounds) == 0 {
			p.askForRound(now)
		}
	})
	return takes
}
