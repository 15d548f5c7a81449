package contention

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
)

// Of the chains that want a table's next row id, only one can win a round. So their devices first ask for the turn, and
// the leader keeps each request until the chain of the device before has come. Its answer leaves with that round's verdicts.

// A device that leaves its turn unused is passed over for sitOut times as long as it has kept others waiting.
// So one that only ever asks costs them at most a fifth of their time, and one that missed a turn by mishap is soon back.
const sitOut = 4

// turns is the line of devices that have asked.
type turns[T any] struct {
	asking []heldChain[T]
	// holder has been given the turn, and its chain has yet to run. next gets it when the running round ends.
	holder, next *place
	// The turn last went to latest, at givenAt. wanted says that it came straight from another device.
	latest  *place
	givenAt time.Time
	wanted  bool
}

// Ask keeps a device's request for the turn. It refuses one from a device that has another, or a chain, here.
func (r *Rounds[T]) Ask(now time.Time, from ids.Device, request T) bool {
	p := r.placeOf(from)
	if !p.arrived.IsZero() {
		return false
	}
	if p == r.holder {
		r.forfeit(now)
	}
	p.arrived, p.awaited, p.rest = now, false, 0
	r.asking = append(r.asking, heldChain[T]{p, request})
	return true
}

// untilFree returns how much longer the holder's chain is waited for.
func (t *turns[T]) untilFree(now time.Time) time.Duration {
	if t.holder == nil || !t.holder.arrived.IsZero() {
		return 0
	}
	return t.holder.deadline().Sub(now)
}

// forfeit ends a turn for which no chain has come.
func (r *Rounds[T]) forfeit(now time.Time) {
	var wasted time.Duration
	for _, p := range r.places {
		if !p.arrived.IsZero() {
			wasted = max(wasted, min(now.Sub(p.arrived), now.Sub(p.passedOverUntil), now.Sub(r.givenAt)))
		}
	}
	r.holder.passedOverUntil, r.holder = now.Add(sitOut*min(wasted, maxPatience)), nil
}

// untilGrant returns how much longer all the requests must wait.
func (t *turns[T]) untilGrant(now time.Time) time.Duration {
	soonest := sitOut * maxPatience
	for _, request := range t.asking {
		soonest = min(soonest, request.from.passedOverUntil.Sub(now))
	}
	return max(soonest, t.untilFree(now), 0)
}

// Grant follows [Rounds.Start], and returns the request that the round is to answer, if there is one.
func (r *Rounds[T]) Grant(now time.Time) (request T, ok bool) {
	if r.untilFree(now) > 0 {
		return request, false
	}
	if r.holder != nil && r.holder.arrived.IsZero() {
		r.forfeit(now)
	}
	i := slices.IndexFunc(r.asking, func(h heldChain[T]) bool { return !now.Before(h.from.passedOverUntil) })
	if i < 0 {
		return request, false
	}
	r.next, request = r.asking[i].from, r.asking[i].chain
	r.asking = slices.Delete(r.asking, i, i+1)
	return request, true
}

// passTurn ends a round.
func (r *Rounds[T]) passTurn(now time.Time, hushed bool) {
	if slices.Contains(r.running, r.holder) {
		r.holder = nil
	}
	p := r.next
	if p == nil {
		return
	}
	p.turn, p.awaited, p.answered, p.arrived = true, true, now, time.Time{}
	r.wanted = r.latest != p && now.Sub(r.givenAt) < 2*maxPatience
	r.holder, r.next, r.latest, r.givenAt = p, nil, p, now
	if hushed && len(r.running) == 0 && p.wasted >= maxWastedTurns { // the hush was for the chain that it has yet to send
		r.hushUntil, p.wasted = p.deadline(), 0
	}
}

// TurnIsWanted reports whether the device that was last given the turn shares it with others.
func (r *Rounds[T]) TurnIsWanted() bool { return r.wanted }
