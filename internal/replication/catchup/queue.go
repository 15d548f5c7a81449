package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
)

const (
	// A receiver is told to return when a fast donor might have served those ahead of it, within limits.
	// So the first few keep asking, and a crowd of thousands comes back as a trickle.
	returnGapPerPage, maxReturnGap = 20 * time.Microsecond, 200 * time.Millisecond
	minReturnIn, maxReturnIn       = 250 * time.Millisecond, 50 * time.Second
	// A free seat is kept for a receiver from holdFor before it is due until holdFor after. One that is later than that
	// has most likely been seated elsewhere, or gone to sleep.
	holdFor = 500 * time.Millisecond
	// After maxVacancy it goes to anyone, since a whole crowd may have left.
	maxVacancy = 2 * holdFor
)

// queue gives out free seats in the order in which receivers of like size first asked for one. The zero value is ready.
type queue struct {
	waiting []*place // by rank
	spread  task.Spread
}

// place is one receiver's. It keeps its rank while seated, so one that loses its seat is the next to get one.
type place struct {
	since    time.Time
	in       *queue
	size     size
	returnAt time.Time
	// passedOver is since when it has found a seat free, but kept for others.
	passedOver time.Time
}

// ask reports whether a receiver may have one of the seats that are free for its size, the last of which was given out
// at lastSeated. Otherwise it says when to ask again.
func (q *queue) ask(p *place, free int, lastSeated time.Time, goesAhead bool, now time.Time) (wait time.Duration, admitted bool) {
	if p.in == nil {
		q.join(p, now)
	}
	if free <= 0 {
		p.passedOver = time.Time{}
	} else if p.passedOver = cmp.Or(p.passedOver, now); now.Sub(task.Later(p.passedOver, lastSeated)) >= maxVacancy {
		goesAhead = true
	}
	wait = minReturnIn
	for _, other := range q.waiting {
		if other == p || goesAhead || free <= 0 && wait > maxReturnIn {
			break
		}
		if !p.size.waitsFor(other.size) {
			continue
		}
		late := now.Sub(other.returnAt)
		if late.Abs() <= holdFor {
			free--
		}
		if late <= holdFor {
			wait += min(time.Duration(other.size)*returnGapPerPage, maxReturnGap)
		}
	}
	if free > 0 {
		p.stepOut()
		p.passedOver = time.Time{}
		return 0, true
	}
	if !p.passedOver.IsZero() {
		wait = min(wait, maxVacancy)
	} else if wait > maxReturnIn {
		wait = maxReturnIn - time.Duration(q.spread.Next()*float64(maxReturnIn/2))
	}
	p.returnAt = now.Add(wait)
	return wait, false
}

func (q *queue) join(p *place, now time.Time) {
	p.in, p.since = q, cmp.Or(p.since, now)
	at := len(q.waiting)
	for at > 0 && q.waiting[at-1].since.After(p.since) {
		at--
	}
	q.waiting = slices.Insert(q.waiting, at, p)
}

func (p *place) stepOut() {
	if q := p.in; q != nil {
		at := slices.Index(q.waiting, p)
		p.in, q.waiting = nil, slices.Delete(q.waiting, at, at+1)
	}
}
