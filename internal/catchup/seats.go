package catchup

import (
	"cmp"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/strandline/strandline/internal/task"
)

const (
	// A donor serves as few large transfers at once as fill its link, since with equal shares for all none would outrun
	// a busy strand. With fewer than leastSeats the link would idle between one receiver and the next.
	leastSeats, allSeats = 2, 48
	seatTimeout          = 1500 * time.Millisecond
	// standingPages is what a receiver may take without a seat by saying that its transfer is small.
	standingPages = 4 * smallTransfer
	// All who have no seat share standingRate pages a second, or a crowd of small transfers would fill the link.
	standingRate, standingBurst = 256, 2 * standingPages
	// Whoever had a seat this recently may take it again, so that the log can follow the pages without a second wait.
	rejoinWithin = 30 * time.Second
	// A transfer this many times shorter than those under way doesn't wait for them.
	muchShorter = 10

	// Those turned away are given times to return, so that a crowd comes back as a trickle. The times are as far apart
	// as a fast donor needs for the transfer, within limits.
	returnGapPerPage, minReturnGap, maxReturnGap = 50 * time.Microsecond, 10 * time.Millisecond, 100 * time.Millisecond
	minReturnIn, maxReturnIn                     = 250 * time.Millisecond, 50 * time.Second
)

// seats decides who may take many pages now, and when the others should return.
type seats struct {
	taken    []*ticket
	capacity capacity
	standing *rate.Limiter
	seatings uint32
	returns  task.Appointments
}

func newSeats() seats {
	return seats{
		standing: rate.NewLimiter(standingRate, standingBurst),
		returns:  task.Appointments{Horizon: maxReturnIn - minReturnIn},
	}
}

// ticket is one receiver's standing with seats.
type ticket struct {
	seated    bool
	last      time.Time // of the last request
	remaining uint32
	standing  int // pages taken without a seat
	returnAt  time.Time
}

// timeout is short near the end, since the request that says so may have overtaken others.
func (t *ticket) timeout() time.Duration {
	if t.remaining <= 2*maxGet {
		return seatTimeout / 10
	}
	return seatTimeout
}

// claim is what a request asks of seats.
type claim struct {
	pages int
	// remaining is how many more the receiver says that it will ask for.
	remaining uint32
	pressing  bool
}

// admit reports whether a receiver may take some pages now.
func (s *seats) admit(t *ticket, c claim, now time.Time) bool {
	s.review(now)
	mayStand := t.standing+c.pages <= standingPages
	small := c.remaining == 0 || c.remaining <= smallTransfer && !t.seated
	if small && mayStand && s.standing.AllowN(now, c.pages) {
		s.leave(t)
		t.standing += c.pages
		return true
	}
	if !t.seated && !s.seat(t, c.pressing || now.Sub(t.last) < rejoinWithin || mayStand && s.dwarf(c.remaining), now) {
		return false
	}
	t.last, t.remaining = now, c.remaining
	if s.capacity.pages += c.pages; c.remaining == 0 {
		s.leave(t)
	}
	return true
}

// seat gives a receiver a seat if there is one. One that may jump the queue is added to a full house.
func (s *seats) seat(t *ticket, jumps bool, now time.Time) bool {
	limit := s.capacity.limit()
	if jumps {
		limit = 2*limit + leastSeats
	}
	if len(s.taken) >= min(limit, allSeats) {
		s.capacity.wanted = true
		return false
	}
	t.seated, s.taken = true, append(s.taken, t)
	s.seatings++
	return true
}

// dwarf reports whether the transfers under way are on average much longer than so many pages.
func (s *seats) dwarf(remaining uint32) bool {
	var total uint64
	for _, t := range s.taken {
		total += uint64(t.remaining)
	}
	return uint64(remaining)*muchShorter*uint64(len(s.taken)) < total
}

// review frees the seats of the silent. If more seats have proved useless, it frees those of the longest transfers too.
func (s *seats) review(now time.Time) {
	if enough := s.capacity.review(len(s.taken), now); enough < len(s.taken) {
		slices.SortStableFunc(s.taken, func(a, b *ticket) int { return cmp.Compare(a.remaining, b.remaining) })
		for _, t := range s.taken[enough:] {
			t.last = time.Time{}
		}
	}
	s.taken = slices.DeleteFunc(s.taken, func(t *ticket) bool {
		t.seated = now.Sub(t.last) < t.timeout()
		return !t.seated
	})
}

func (s *seats) leave(t *ticket) {
	if t.seated {
		t.seated = false
		s.taken = slices.DeleteFunc(s.taken, func(other *ticket) bool { return other == t })
	}
}

// returnIn says how long a receiver that was turned away should wait. Asking again early gets the same time.
func (s *seats) returnIn(t *ticket, remaining uint32, now time.Time) time.Duration {
	if !t.returnAt.After(now) {
		s.returns.Gap = min(max(time.Duration(remaining)*returnGapPerPage, minReturnGap), maxReturnGap)
		t.returnAt = s.returns.Next(now.Add(minReturnIn))
	}
	return t.returnAt.Sub(now)
}
