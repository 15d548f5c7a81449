package catchup

import (
	"cmp"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
)

const (
	// A donor serves as few long transfers at once as fill its link, since with equal shares for all none would outrun
	// a busy strand. With fewer than leastSeats, too often all would meet other donors' transfers at relays that are full.
	leastSeats, allSeats = 3, 48
	seatTimeout          = 2500 * time.Millisecond
	// Transfers compete for seats unless one is muchShorter than the other.
	muchShorter = 4
	// A receiver may take standingPages, or twice what it said that it needed, before its word counts for nothing.
	standingPages = 4 * smallTransfer
	// A transfer of up to tinyTransfer pages needs no seat, until it has taken twice that.
	tinyTransfer = 256
)

// size is how many pages a transfer needed when it asked for its seat.
type size uint32

// unknownSize is that of a receiver which has taken far more than it said it would.
const unknownSize = ^size(0)

func (a size) isSmall() bool { return a <= smallTransfer }

// waitsFor reports whether a transfer must share seats and a queue with another. Only those of like size do, so that
// none waits long for its size, and none is starved by a stream of shorter ones.
func (a size) waitsFor(b size) bool {
	if a.isSmall() || b.isSmall() {
		return a.isSmall() == b.isSmall()
	}
	return a == unknownSize || max(a, b)/muchShorter < min(a, b)
}

// seats decides who may take pages now, and when the others should return. The zero value is ready.
type seats struct {
	taken    []*ticket
	queue    queue
	capacity capacity
}

// ticket is one receiver's standing with seats.
type ticket struct {
	seated         bool
	seatedAt, last time.Time // last is that of the last request
	remaining      uint32
	// way numbers the relay that it should use, so that a donor's few transfers don't all meet at one that is full.
	way uint32
	// It has taken so many pages. The most that it has been seated for is claimed.
	took, claimed int
	place
}

// demand is what a request asks of seats.
type demand struct {
	pages int
	// remaining is how many more the receiver says that it will ask for.
	remaining uint32
	pressing  bool
}

// admit reports whether a receiver may take some pages now, and otherwise how long it should wait.
func (s *seats) admit(t *ticket, c demand, now time.Time) (wait time.Duration, admitted bool) {
	s.review(now)
	if c.pages == 0 && c.remaining <= smallTransfer {
		return 0, true
	}
	if !t.seated && c.remaining <= tinyTransfer && t.took+c.pages <= 2*tinyTransfer {
		t.took += c.pages
		return 0, true
	}
	if need := t.sizeOf(c); !t.seated || need > t.size && !need.waitsFor(t.size) || need == unknownSize && t.size != need {
		t.seated, t.size = false, need
		if wait, admitted = s.seat(t, c.pressing, now); !admitted {
			return wait, false
		}
		t.claimed = max(t.claimed, int(min(c.remaining, 1<<29)))
	}
	t.last, t.remaining, t.took = now, c.remaining, t.took+c.pages
	if c.remaining == 0 {
		t.finish()
	}
	return 0, true
}

func (t *ticket) sizeOf(c demand) size {
	if t.took+c.pages > max(standingPages, 2*t.claimed) {
		return unknownSize
	}
	return size(c.remaining)
}

// seat gives a receiver a seat if it is its turn. A pressing one goes ahead, and may be added to a full house.
func (s *seats) seat(t *ticket, pressing bool, now time.Time) (wait time.Duration, seated bool) {
	s.taken = slices.DeleteFunc(s.taken, func(other *ticket) bool { return other == t })
	rivals, lastSeated := rivalsOf(t, s.taken)
	limit := allSeats
	if !t.size.isSmall() {
		if limit = s.capacity.limit(); pressing {
			limit = min(2*limit+leastSeats, allSeats)
		}
	}
	if wait, t.seated = s.queue.ask(&t.place, limit-rivals, lastSeated, pressing, now); t.seated {
		t.seatedAt, t.way = now, s.freeWay(t)
		s.taken = append(s.taken, t)
	}
	if !t.size.isSmall() && !pressing {
		s.capacity.asked(rivals, t.seated)
	}
	return wait, t.seated
}

// freeWay returns the lowest number that none of a receiver's rivals has.
func (s *seats) freeWay(t *ticket) (way uint32) {
	for slices.ContainsFunc(s.taken, func(other *ticket) bool { return other.way == way && t.size.waitsFor(other.size) }) {
		way++
	}
	return way
}

// rivalsOf counts the transfers among some that a receiver must share seats with, and says when the last was seated.
func rivalsOf(t *ticket, among []*ticket) (count int, lastSeated time.Time) {
	for _, other := range among {
		if t.size.waitsFor(other.size) {
			count, lastSeated = count+1, task.Later(lastSeated, other.seatedAt)
		}
	}
	return count, lastSeated
}

// review frees the seats of the silent. If more seats have proved useless, it frees those with the most to do too.
func (s *seats) review(now time.Time) {
	s.taken = slices.DeleteFunc(s.taken, func(t *ticket) bool {
		t.seated = t.seated && now.Sub(t.last) < t.timeout()
		return !t.seated
	})
	enough := s.capacity.review(now)
	if enough == allSeats {
		return
	}
	slices.SortStableFunc(s.taken, func(a, b *ticket) int { return cmp.Compare(a.remaining, b.remaining) })
	var kept []*ticket
	for _, t := range s.taken {
		rivals, _ := rivalsOf(t, kept)
		if t.seated = t.size.isSmall() || rivals < enough; t.seated {
			kept = append(kept, t)
		}
	}
	s.taken = kept
}

// timeout is short near the end, since the request that says so may have overtaken others.
func (t *ticket) timeout() time.Duration {
	if t.remaining <= 2*maxGet {
		return seatTimeout / 10
	}
	return seatTimeout
}

// finish gives up the seat, and the rank that earned it.
func (t *ticket) finish() {
	t.stepOut()
	t.seated, t.place = false, place{}
}
