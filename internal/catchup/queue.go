package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/task"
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

// queue gives out free seats in the order in which receivers first asked for one. The zero value is ready.
type queue struct {
	waiting []*place // by rank
	spread  task.Spread
	vacant  time.Time // since when a free seat has been kept for somebody
}

// place is one receiver's. It keeps its rank while seated, so one that loses its seat is the next to get one.
type place struct {
	since    time.Time
	in       *queue
	pages    uint32
	returnAt time.Time
}

// ask reports whether a receiver may have one of the free seats, and otherwise when it should ask again.
func (q *queue) ask(p *place, free int, pages uint32, goesAhead bool, now time.Time) (wait time.Duration, admitted bool) {
	if p.pages = pages; p.in != q {
		q.join(p, now)
	}
	if free <= 0 {
		q.vacant = time.Time{}
	} else if q.vacant = cmp.Or(q.vacant, now); now.Sub(q.vacant) >= maxVacancy {
		goesAhead = true
	}
	wait = minReturnIn
	for _, other := range q.waiting {
		if other == p || goesAhead || free <= 0 && wait > maxReturnIn {
			break
		}
		late := now.Sub(other.returnAt)
		if late.Abs() <= holdFor {
			free--
		}
		if late <= holdFor {
			wait += min(time.Duration(other.pages)*returnGapPerPage, maxReturnGap)
		}
	}
	if free > 0 {
		p.stepOut()
		q.vacant = time.Time{}
		return 0, true
	}
	if !q.vacant.IsZero() {
		wait = min(wait, maxVacancy)
	} else if wait > maxReturnIn {
		wait = maxReturnIn - time.Duration(q.spread.Next()*float64(maxReturnIn/2))
	}
	p.returnAt = now.Add(wait)
	return wait, false
}

func (q *queue) join(p *place, now time.Time) {
	p.stepOut()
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
