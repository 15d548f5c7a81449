package witness

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
)

// agreeWithin is how far sound clocks may differ.
const agreeWithin = 2 * time.Second

// reading is what a node knows of a peer's clock.
type reading struct {
	clock time.Time // what it last said
	at    time.Time // when, by this node's monotonic clock
	// lead is how far it was then ahead of this node's. It has been about steadyLead at each reading from steadySince on.
	lead, steadyLead time.Duration
	steadySince      time.Time
	disputed         bool
}

func (r *reading) read(clock, own time.Time) {
	r.clock, r.at, r.lead = clock, time.Now(), clock.Sub(own)
	if r.steadySince.IsZero() || (r.lead-r.steadyLead).Abs() > agreeWithin {
		r.steadyLead, r.steadySince, r.disputed = r.lead, r.at, r.lead.Abs() > 2*agreeWithin && clock.UnixMilli() != 0
	}
}

// Compared says that the other voters have been asked about a peer's clock, which ends its being [Disputed].
func (w *Witness) Compared(d ids.Device) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.peers[d].disputed = false
}

// Time returns bounds on the time that no single wrong clock can move. Both are the median of this node's clock and the
// other voters' if there is one. Between two clocks only [breakTie] can say, and without a majority of fresh readings all count, unless [Witness.lastVerdict] holds.
func (w *Witness) Time(others []ids.Device) (earliest, latest time.Time) {
	own := w.now().Round(0)
	earliest, latest = own, own
	fresh := append(make([]time.Time, 0, 8), earliest)
	w.mu.Lock()
	defer w.mu.Unlock()
	// What a peer said before a sleep may arrive just after it.
	trustedFrom := w.sleeps.lastEnded(w.now()).Add(freshFor)
	var (
		absent      []*peer
		steadySince time.Time
	)
	for _, d := range others {
		p := w.peers[d]
		if p == nil || p.at.IsZero() {
			continue
		}
		age := time.Since(p.at)
		clock := p.clock.Add(age)
		if age < freshFor && p.at.After(trustedFrom) {
			fresh, steadySince = append(fresh, clock), task.Later(steadySince, p.steadySince)
		} else {
			absent = append(absent, p)
		}
		if clock.Before(earliest) {
			earliest = clock
		} else if clock.After(latest) {
			latest = clock
		}
	}
	if len(fresh) <= (len(others)+1)/2 {
		if latest.Sub(earliest) > agreeWithin && len(absent)+len(fresh)-1 == len(others) {
			latest = w.lastVerdict(others, own, latest)
		}
		return earliest, latest
	}
	earliest, latest = middle(fresh)
	return breakTie(earliest, latest, own, absent, steadySince)
}

// breakTie lets the absent voters' last readings choose between two clocks that disagree. A reading counts only if the clocks
// that are present disagreed just so when it was taken: one that has been set since, or paused, may have changed sides.
func breakTie(early, late, own time.Time, absent []*peer, steadySince time.Time) (earliest, latest time.Time) {
	backs := func(clock time.Time) bool {
		return slices.ContainsFunc(absent, func(p *peer) bool {
			return !p.at.Before(steadySince) && own.Add(p.lead).Sub(clock).Abs() <= agreeWithin
		})
	}
	switch {
	case late.Sub(early) <= 2*agreeWithin || backs(early) == backs(late):
		return early, late
	case backs(early):
		return early, early
	}
	return late, late
}

// lastVerdict lowers the upper bound to the median of an idle strand's old readings, if those all held at one moment, and
// this node's clock has been neither set nor asleep since. The caller holds w.mu.
func (w *Witness) lastVerdict(others []ids.Device, own, latest time.Time) time.Time {
	clocks, oldest, steadySince := []time.Time{own}, time.Now(), time.Time{}
	for _, d := range others {
		p := w.peers[d]
		clock := p.clock.Add(time.Since(p.at))
		if own.Add(p.lead).Sub(clock).Abs() > agreeWithin {
			return latest
		}
		clocks, oldest, steadySince = append(clocks, clock), task.Earlier(oldest, p.at), task.Later(steadySince, p.steadySince)
	}
	if oldest.Before(steadySince) {
		return latest
	}
	_, latest = middle(clocks)
	return latest
}

func middle(clocks []time.Time) (early, late time.Time) {
	slices.SortFunc(clocks, time.Time.Compare)
	return clocks[(len(clocks)-1)/2], clocks[len(clocks)/2]
}
