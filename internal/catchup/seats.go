package catchup

import (
	"cmp"
	"slices"
	"time"
)

const (
	// A donor serves as few long transfers at once as fill its link, since with equal shares for all none would outrun
	// a busy strand. With fewer than leastSeats, too often all would meet other donors' transfers at relays that are full.
	leastSeats, allSeats = 3, 48
	seatTimeout          = 2500 * time.Millisecond
	// Whoever had a seat this recently may take it again, so that the log can follow the pages without a second wait.
	rejoinWithin = 30 * time.Second
	// Short transfers have allSeats of their own, and so never wait for long ones. They are those of up to smallTransfer
	// pages, and those that are muchShorter than the long ones under way.
	muchShorter = 4
	// One stays short for standingPages, or for twice what it first said that it needed.
	standingPages = 4 * smallTransfer
	// A transfer of up to tinyTransfer pages needs no seat, until it has taken twice that.
	tinyTransfer = 256
)

// seats decides who may take pages now, and when the others should return. The zero value is ready.
type seats struct {
	short, long room
	capacity    capacity // of long
}

// room holds the seats for one kind of transfer, and the queue for them.
type room struct {
	taken []*ticket
	queue queue
}

// ticket is one receiver's standing with seats.
type ticket struct {
	seatedIn  *room
	last      time.Time // of the last request
	wasLong   bool      // that request
	remaining uint32
	// It has taken so many pages as a short transfer, of an allowance.
	standing, allowance int
	place
}

// claim is what a request asks of seats.
type claim struct {
	pages int
	// remaining is how many more the receiver says that it will ask for.
	remaining uint32
	pressing  bool
}

// admit reports whether a receiver may take some pages now, and otherwise how long it should wait.
func (s *seats) admit(t *ticket, c claim, now time.Time) (wait time.Duration, admitted bool) {
	s.review(now)
	if c.pages == 0 && c.remaining <= smallTransfer {
		return 0, true
	}
	if t.seatedIn == nil && c.remaining <= tinyTransfer && t.standing+c.pages <= 2*tinyTransfer {
		t.standing += c.pages
		return 0, true
	}
	r, limit := s.roomFor(t, c, now)
	if t.seatedIn != r {
		t.leave()
		if wait, admitted := r.queue.ask(&t.place, limit-len(r.taken), c.remaining, r == &s.long && t.goesAhead(c, now), now); !admitted {
			s.capacity.wanted = s.capacity.wanted || r == &s.long
			return wait, false
		}
		t.seatedIn, r.taken = r, append(r.taken, t)
	}
	if t.last, t.wasLong, t.remaining = now, r == &s.long, c.remaining; !t.wasLong {
		t.standing, t.allowance = t.standing+c.pages, t.allowanceFor(c)
	}
	if c.remaining == 0 {
		t.finish()
	}
	return 0, true
}

// roomFor returns where a request belongs, and how many seats there are for it. Some are added to a full house.
func (s *seats) roomFor(t *ticket, c claim, now time.Time) (_ *room, limit int) {
	short := t.seatedIn == &s.short || c.remaining <= smallTransfer || s.long.dwarfs(c.remaining)
	if short && t.seatedIn != &s.long && t.standing+c.pages <= t.allowanceFor(c) {
		return &s.short, allSeats
	}
	if limit = s.capacity.limit(); t.goesAhead(c, now) {
		limit = 2*limit + leastSeats
	}
	return &s.long, min(limit, allSeats)
}

func (t *ticket) goesAhead(c claim, now time.Time) bool {
	return c.pressing || t.wasLong && now.Sub(t.last) < rejoinWithin
}

func (t *ticket) allowanceFor(c claim) int {
	return cmp.Or(t.allowance, max(standingPages, 2*int(min(c.remaining, 1<<29))))
}

// dwarfs reports whether the transfers under way are on average much longer than so many pages.
func (r *room) dwarfs(remaining uint32) bool {
	var total uint64
	for _, t := range r.taken {
		total += uint64(t.remaining)
	}
	return uint64(remaining)*muchShorter*uint64(len(r.taken)) < total
}

// review frees the seats of the silent. If more seats have proved useless, it frees those of the longest transfers too.
func (s *seats) review(now time.Time) {
	taken := s.long.taken
	if enough := s.capacity.review(len(taken), now); enough < len(taken) {
		slices.SortStableFunc(taken, func(a, b *ticket) int { return cmp.Compare(a.remaining, b.remaining) })
		for _, t := range taken[enough:] {
			t.last = time.Time{}
		}
	}
	for _, r := range []*room{&s.short, &s.long} {
		r.taken = slices.DeleteFunc(r.taken, func(t *ticket) bool {
			if now.Sub(t.last) >= t.timeout() {
				t.seatedIn = nil
			}
			return t.seatedIn == nil
		})
	}
}

// timeout is short near the end, since the request that says so may have overtaken others.
func (t *ticket) timeout() time.Duration {
	if t.remaining <= 2*maxGet {
		return seatTimeout / 10
	}
	return seatTimeout
}

func (t *ticket) leave() {
	if r := t.seatedIn; r != nil {
		t.seatedIn, r.taken = nil, slices.DeleteFunc(r.taken, func(other *ticket) bool { return other == t })
	}
}

// finish gives up the seat, and the rank that earned it.
func (t *ticket) finish() {
	t.leave()
	t.stepOut()
	t.place = place{}
}
