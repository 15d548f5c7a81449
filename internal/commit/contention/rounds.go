package contention

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

const (
	// A round waits for the first in line for twice as long as it last took to answer, within these bounds.
	minPatience, maxPatience = 30 * time.Millisecond, LongestTurn
	// firstTrip is assumed of a device that has not answered before.
	firstTrip = 200 * time.Millisecond
	// Once the first has answered, the others get this fraction of its time more.
	graceDivisor = 8
	// A device that loses this often although it went first is losing to transactions outside the rounds.
	// It gets a hush if one is due, and otherwise goes to the back, so that it can't hold the line.
	maxWastedTurns = 3
	// Hushes take at most one part in hushShare of the time.
	hushShare = 100
	// A loser that is more than restMargin rounds from the front rests for half of the others, and at most maxRest.
	restMargin, maxRest = 2, 2 * time.Second
	// forgetAfter is how long a silent device keeps its place.
	forgetAfter = 10 * time.Second
)

// Rounds is the leader's schedule for chains of type T. It does no I/O, keeps no clock and is not concurrent.
// The zero value is ready.
//
// The caller passes each chain to Hold. When Due says so, it runs the chains from Start in order,
// tells Ran how each did, and calls Finish.
type Rounds[T any] struct {
	places   map[ids.Device]*place
	held     []heldChain[T]
	running  []*place
	tickets  uint64
	finished time.Time // the last round

	spoiled, hushUntil, nextHush time.Time
	turns[T]
}

type heldChain[T any] struct {
	from  *place
	chain T
}

// place is a device's standing in the line.
type place struct {
	ticket uint64 // the lowest goes first
	turn   bool   // it was asked for a long chain
	// awaited says that it has more to send. It was answered at answered, and last took trip to come back.
	awaited  bool
	answered time.Time
	trip     time.Duration
	arrived  time.Time // zero unless its chain is held or running
	rest     time.Duration
	lost     bool
	sent     int
	wasted   int
	// losses counts the rounds since it last won, and rivals says that it offered some in the last.
	losses int
	rivals bool
	// Its request for the turn is not answered before passedOverUntil.
	passedOverUntil time.Time
}

// Hold keeps a device's chain for the next round. It refuses a second one from the same device.
func (r *Rounds[T]) Hold(now time.Time, from ids.Device, chain T) bool {
	p := r.placeOf(from)
	if !p.arrived.IsZero() {
		return false
	}
	if p.awaited && p.rest == 0 {
		p.trip = now.Sub(p.answered)
	}
	p.arrived = now
	r.held = append(r.held, heldChain[T]{p, chain})
	return true
}

func (r *Rounds[T]) placeOf(d ids.Device) *place {
	if r.places == nil {
		r.places = map[ids.Device]*place{}
	}
	if r.places[d] == nil {
		r.places[d] = &place{ticket: r.nextTicket()}
	}
	return r.places[d]
}

func (r *Rounds[T]) nextTicket() uint64 {
	r.tickets++
	return r.tickets
}

// Due returns how long the next round should wait, unless more chains arrive. It reports false if none can.
func (r *Rounds[T]) Due(now time.Time) (time.Duration, bool) {
	if len(r.running) > 0 || r.next != nil {
		return 0, false
	}
	if len(r.held) == 0 {
		return r.untilGrant(now), len(r.asking) > 0
	}
	var first *place
	allBack := true
	for _, p := range r.places {
		away := p.arrived.IsZero()
		// A device that missed the last round has built on the state before it, so waiting for it would be in vain.
		if !p.awaited || p.rest > 0 && away || !p.answered.Equal(r.finished) || away && !now.Before(p.deadline()) {
			continue
		}
		allBack = allBack && !away
		if first == nil || p.ticket < first.ticket {
			first = p
		}
	}
	switch {
	case allBack:
		return 0, true
	case first.arrived.IsZero():
		return first.deadline().Sub(now), true
	default:
		return first.arrived.Add(first.grace()).Sub(now), true
	}
}

func (p *place) usualTrip() time.Duration { return min(cmp.Or(p.trip, firstTrip), maxPatience) }

func (p *place) grace() time.Duration { return p.usualTrip() / graceDivisor }

func (p *place) deadline() time.Time {
	patience := max(2*p.usualTrip(), minPatience)
	if p.turn {
		patience += maxBuildTime
	}
	return p.answered.Add(min(patience, maxPatience))
}

// Start returns the held chains in the order in which to run them.
func (r *Rounds[T]) Start() (chains []T) {
	slices.SortFunc(r.held, func(a, b heldChain[T]) int { return byTicket(a.from, b.from) })
	for _, h := range r.held {
		chains, r.running = append(chains, h.chain), append(r.running, h.from)
	}
	r.held = nil
	return chains
}

func byTicket(a, b *place) int { return cmp.Compare(a.ticket, b.ticket) }

// Ran records how many transactions a device's chain had, and whether any lost to another device's.
func (r *Rounds[T]) Ran(from ids.Device, sent int, lost bool) {
	p := r.places[from]
	p.sent, p.lost, p.rivals = sent, lost, false
	if p.losses++; !lost {
		p.losses = 0
	}
}

// RanRivals is Ran for rivals, which have lost only if all have.
func (r *Rounds[T]) RanRivals(from ids.Device, sent int, lost bool) {
	r.Ran(from, sent, lost)
	r.places[from].rivals = true
}

// Losses returns how many rounds a device has lost since it last won.
func (r *Rounds[T]) Losses(d ids.Device) int { return r.places[d].losses }

// IsOverdue reports whether a device has lost so many rounds that it should go first. See [Match].
func (r *Rounds[T]) IsOverdue(d ids.Device) bool { return r.places[d].losses >= maxLosses }

// Finish ends the round, and hands out the turns for the next.
func (r *Rounds[T]) Finish(now time.Time) {
	turnsUsed, issued, length := 0, r.tickets, now.Sub(r.finished)
	hushed := r.Hush(now) > 0
	r.finished, r.hushUntil = now, time.Time{}
	for i, p := range r.running {
		if p.lost && p.turn && i == 0 && (!p.rivals || p.losses > maxLosses) {
			p.wasted++
			r.spoiled = now
		}
		if !p.lost && !p.rivals && (p.turn || p.sent > shortChain) {
			turnsUsed++
		}
		p.awaited = p.lost || !p.turn && !p.rivals && p.sent == shortChain
		p.answered, p.arrived = now, time.Time{}
		switch starving := p.wasted >= maxWastedTurns; {
		case starving && p.awaited && !now.Before(r.nextHush):
			r.hushUntil = p.deadline()
			r.nextHush = now.Add(hushShare * r.hushUntil.Sub(now))
		case starving || !p.awaited:
			p.ticket, p.wasted = r.nextTicket(), 0
		}
		if p.rivals { // the losers need a read index first, so only those that were left in line can come in time
			p.awaited = p.sent > spareRivals
		}
	}
	// Offering more turns than were just used finds how many chains fit in a round. But where only one fits, a second
	// is all waste, and often comes too late for its round. Chains that grow out of turn show when there is room again.
	slices.SortFunc(r.running, byTicket)
	for i, p := range r.running {
		p.turn = i < max(2*turnsUsed-1, 1)
	}
	r.prescribeRest(int(r.tickets-issued), length)
	r.passTurn(now, hushed)
	r.running = nil
	maps.DeleteFunc(r.places, func(_ ids.Device, p *place) bool { return p.arrived.IsZero() && now.Sub(p.answered) > forgetAfter })
}

// prescribeRest spares those at the back from running transactions that would only lose. It is given how many
// devices the round has served, and how long it took. They keep their places, and come back well before their turns.
func (r *Rounds[T]) prescribeRest(served int, length time.Duration) {
	var line []uint64
	for _, p := range r.places {
		if p.awaited && r.finished.Sub(p.answered) < p.rest+maxPatience {
			line = append(line, p.ticket)
		}
	}
	slices.Sort(line)
	for _, p := range r.running {
		ahead, _ := slices.BinarySearch(line, p.ticket)
		rounds := ahead/max(served, 1) - restMargin
		if p.rest = 0; p.lost && rounds > 1 {
			p.rest = min(time.Duration(rounds/2)*min(length, p.usualTrip()), maxRest)
		}
	}
}

// Rest returns how long a device should wait before it builds its next chain.
func (r *Rounds[T]) Rest(d ids.Device) time.Duration { return r.places[d].rest }

// Hush returns for how much longer only rounds should run, so that a starving device's reads stay true.
func (r *Rounds[T]) Hush(now time.Time) time.Duration { return max(r.hushUntil.Sub(now), 0) }

// Spoiled returns when a device last lost its turn to transactions outside the rounds.
func (r *Rounds[T]) Spoiled() time.Time { return r.spoiled }

// HasTurn reports whether a device should send all that it has.
func (r *Rounds[T]) HasTurn(d ids.Device) bool { return r.places[d].turn }

// Empty reports that no chain is held or running.
func (r *Rounds[T]) Empty() bool {
	return len(r.held)+len(r.running)+len(r.asking) == 0 && r.next == nil
}
