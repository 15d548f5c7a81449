package catchup

import (
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// A donor finishes a few large transfers at a time. With equal shares for all, none would outrun a busy strand.
	briskSeats = 4
	// A receiver that trickles keeps its seat but doesn't count towards briskSeats, up to allSeats in all.
	allSeats = 12
	// tricklePages a second, over trickleAfter or longer, is a trickle.
	tricklePages, trickleAfter = 16, 5 * time.Second
	seatTimeout                = 5 * time.Second
	// standingPages is what a receiver may take without a seat by saying that its transfer is small.
	standingPages = 4 * smallTransfer
	// All who have no seat share standingRate pages a second, or a crowd of small transfers would fill the link.
	standingRate, standingBurst = 256, 2 * standingPages
	// Whoever had a seat this recently may take it again, so that the log can follow the pages without a second wait.
	rejoinWithin = 30 * time.Second

	// Those turned away are given times to return that are returnGap apart, so a crowd comes back as a trickle.
	returnGap                = 100 * time.Millisecond
	minReturnIn, maxReturnIn = 250 * time.Millisecond, time.Minute
)

// seats decides who may take many pages now, and when the others should return.
type seats struct {
	taken      []*ticket
	standing   *rate.Limiter
	seatings   uint32
	lastReturn time.Time
	overflow   int // counts those who were told to return within maxReturnIn although every such time was given out
}

func newSeats() seats { return seats{standing: rate.NewLimiter(standingRate, standingBurst)} }

// ticket is one receiver's standing with seats.
type ticket struct {
	seated      bool
	since, last time.Time // of the period that pages covers, and of the last request
	pages       int
	trickling   bool
	standing    int // pages taken without a seat
	returnAt    time.Time
}

// admit reports whether a receiver may take some pages now, given how many more it says it will ask for.
func (s *seats) admit(t *ticket, pages int, remaining uint32, now time.Time) bool {
	small := remaining == 0 || remaining <= smallTransfer && !t.seated
	if small && t.standing+pages <= standingPages && s.standing.AllowN(now, pages) {
		s.leave(t)
		t.standing += pages
		return true
	}
	if !t.seated {
		if !s.hasRoom(now, now.Sub(t.last) < rejoinWithin) {
			return false
		}
		*t = ticket{seated: true, since: now, standing: t.standing}
		s.taken = append(s.taken, t)
		s.seatings++
	}
	t.last = now
	t.pages += pages
	if period := now.Sub(t.since); period >= trickleAfter {
		t.trickling = float64(t.pages) < tricklePages*period.Seconds()
		t.since, t.pages = now, 0
	}
	return true
}

func (s *seats) hasRoom(now time.Time, rejoining bool) bool {
	brisk := 0
	s.taken = slices.DeleteFunc(s.taken, func(t *ticket) bool {
		if t.seated = now.Sub(t.last) < seatTimeout; t.seated && !t.trickling {
			brisk++
		}
		return !t.seated
	})
	return (rejoining || brisk < briskSeats) && len(s.taken) < allSeats
}

func (s *seats) leave(t *ticket) {
	if t.seated {
		t.seated = false
		s.taken = slices.DeleteFunc(s.taken, func(other *ticket) bool { return other == t })
	}
}

// returnIn says how long a receiver that was turned away should wait. Asking again early gets the same time.
func (s *seats) returnIn(t *ticket, now time.Time) time.Duration {
	if !t.returnAt.After(now) {
		wait := max(s.lastReturn.Sub(now)+returnGap, minReturnIn)
		if wait <= maxReturnIn {
			s.lastReturn = now.Add(wait)
		} else {
			s.overflow++
			wait = maxReturnIn - time.Duration(s.overflow)*returnGap%(maxReturnIn/2)
		}
		t.returnAt = now.Add(wait)
	}
	return t.returnAt.Sub(now)
}
