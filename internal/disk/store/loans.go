package store

import (
	"sync"
	"time"
)

// Catching up takes room that only its end gives back: for new pages beside the old, or for the chunks of a large write.
// Strands that shared a short disk between them would each get part of the way, and stay there. So each borrows what it
// may need, and they take turns if that doesn't all fit.

const (
	// loanLife is how long a loan lasts unless it is renewed, so that a strand whose peers have gone holds no other up.
	loanLife = 10 * time.Second
	// pettyLoan is what any strand may take without waiting.
	pettyLoan = writeCost << 20
)

type loans struct {
	mu   sync.Mutex
	open map[*Pages]loan
}

type loan struct {
	bytes int64
	kept  quarters // from its strand
	until time.Time
}

// LogCost returns the disk that entries of a size may take until they have been saved and trimmed.
func LogCost(bytes int64) int64 { return writeCost * bytes }

// Borrow reports whether a strand of a size may take so many more bytes to catch up. One that has a loan always may,
// and so may one large strand and one small one at a time. It doesn't say that they will fit. Ask again every few seconds.
func (p *Pages) Borrow(strandBytes, bytes int64) bool {
	l, now := &p.store.loans, time.Now()
	wanted := loan{bytes, reserveFor(strandBytes), now.Add(loanLife)}
	free := p.store.beyond(wanted.kept)
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, renews := l.open[p]; !renews {
		if bytes <= pettyLoan {
			return true
		} else if !l.admits(wanted, free, now) {
			return false
		}
	}
	if l.open == nil {
		l.open = map[*Pages]loan{}
	}
	l.open[p] = wanted
	return true
}

func (l *loans) admits(wanted loan, free int64, now time.Time) bool {
	lent, first := int64(0), true
	for borrower, other := range l.open {
		alike := other.kept == wanted.kept
		if alike && free < 0 { // it is waiting for room, and must be the first to have it
			other.until = wanted.until
			l.open[borrower] = other
		}
		if now.After(other.until) {
			delete(l.open, borrower)
			continue
		}
		lent, first = lent+other.bytes, first && !alike
	}
	return first || lent+wanted.bytes <= free
}

// Repay ends the strand's loan, if it has one.
func (p *Pages) Repay() {
	l := &p.store.loans
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.open, p)
}
