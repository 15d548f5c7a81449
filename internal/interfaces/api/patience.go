package api

import (
	"cmp"
	"container/heap"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

const (
	leastPatience = 500 * time.Millisecond
	// rememberedScouts is how many of them count, so one hasty client is soon forgotten.
	rememberedScouts = 4
)

// holdFor is how long a refusal may be kept from a client. One that has given up comes back as a new connection, which is
// several times as dear, and doesn't know that nothing was run.
func holdFor(patience time.Duration) time.Duration {
	return min(max(patience*4/5, patience-timing.StandingWait), timing.Patience*4/5)
}

// refusedRequests are those that have yet to be told that they will never start. A late refusal is all that slows a flood,
// so each is due only shortly before its client would give up.
//
// Most clients don't say when that is. So one of them at a time, the scout, is told last of all, and shows how long they wait.
type refusedRequests struct {
	// stated is in the order in which they are due, and unstated in that in which they came.
	stated, unstated byTime
	scout            *waiter
	// shown is how long the latest scouts waited.
	shown []time.Duration
	// owed is the time that they have all waited together, as of takenAt, less the holds of those that were told.
	owed    time.Duration
	takenAt time.Time
}

func (r *refusedRequests) len() int {
	if r.scout != nil {
		return len(r.stated) + len(r.unstated) + 1
	}
	return len(r.stated) + len(r.unstated)
}

func (r *refusedRequests) add(now time.Time, w *waiter) {
	if r.len() == 0 {
		r.owed, r.takenAt = 0, now
	}
	switch sent := w.since.Add(-w.waited); {
	case w.stale:
		heap.Push(&r.stated, timed{sent.Add(holdFor(cmp.Or(w.patience, r.unstatedPatience(now))) / 4), w})
	case w.patience != 0:
		heap.Push(&r.stated, timed{sent.Add(holdFor(w.patience)), w})
	case r.scout == nil && w.caller != nil:
		r.scout = w
	default:
		heap.Push(&r.unstated, timed{sent, w})
	}
}

// unstatedPatience is the least that the latest scouts have shown. Until one has left, it is what the first has shown so far.
func (r *refusedRequests) unstatedPatience(now time.Time) time.Duration {
	switch {
	case len(r.shown) > 0:
		return max(slices.Min(r.shown), leastPatience)
	case r.scout != nil:
		return max(now.Sub(r.scout.since), leastPatience)
	default:
		return leastPatience
	}
}

// take removes the n that are due first, and any more that are due now. It also keeps the pace at which all would be told
// within their holds. Without that, those that came together would fall due together, and leave no time for serving.
func (r *refusedRequests) take(now time.Time, n int, tell func(*waiter)) {
	if w := r.scout; w != nil && (now.Sub(w.since) >= holdFor(timing.Patience) || w.caller.hungUp()) {
		r.shown = append(r.shown[max(len(r.shown)+1-rememberedScouts, 0):], now.Sub(w.since))
		r.scout = nil
		tell(w)
	}
	r.owed, r.takenAt = r.owed+time.Duration(r.len())*now.Sub(r.takenAt), now
	for unstated := r.unstatedPatience(now); len(r.stated)+len(r.unstated) > 0; n-- {
		next, due := r.next(holdFor(unstated))
		if n <= 0 && r.owed <= 0 && now.Before(due) {
			return
		}
		w := heap.Pop(next).(*waiter) //nolint:forcetypeassert // it holds nothing else
		r.owed = max(r.owed, 0) - holdFor(cmp.Or(w.patience, unstated))
		tell(w)
	}
	if w := r.scout; w != nil && n > 0 {
		r.scout = nil
		tell(w)
	}
}

// next returns the heap whose first is due first, and when.
func (r *refusedRequests) next(unstatedHold time.Duration) (*byTime, time.Time) {
	if len(r.unstated) > 0 {
		if due := r.unstated[0].at.Add(unstatedHold); len(r.stated) == 0 || due.Before(r.stated[0].at) {
			return &r.unstated, due
		}
	}
	return &r.stated, r.stated[0].at
}

type timed struct {
	at     time.Time
	waiter *waiter
}

// byTime is a [heap.Interface], whose Pop returns only the waiter.
type byTime []timed

func (h byTime) Len() int           { return len(h) }
func (h byTime) Less(i, j int) bool { return h[i].at.Before(h[j].at) }
func (h byTime) Swap(i, j int)      { h[i], h[j] = h[j], h[i] }
func (h *byTime) Push(t any)        { *h = append(*h, t.(timed)) } //nolint:forcetypeassert // it holds nothing else

func (h *byTime) Pop() any {
	last := len(*h) - 1
	w := (*h)[last].waiter
	(*h)[last], *h = timed{}, (*h)[:last]
	return w
}
