package localtxn

import (
	"sync"
	"time"

	"github.com/strandline/strandline/internal/commit/contention"
	"github.com/strandline/strandline/internal/sql/sqltext"
)

const (
	maxOpenings  = 256
	openingLasts = time.Minute
)

// openings remembers how transactions have lately conflicted, by the form of their first statements. The zero value is empty.
type openings struct {
	mu     sync.Mutex
	byForm map[uint64]opening
}

type opening struct {
	// from is the earliest statement, counted from 1, whose answer has changed.
	from int
	// conflicted is when one last did, and aloneUntil how long they must not follow others in a chain.
	conflicted, aloneUntil time.Time
	// numbered says that the last conflict was over an automatic row id.
	numbered bool
}

// note records that a transaction that began with sql has conflicted at a statement, or with 0 at no known one.
func (o *openings) note(sql string, statement int, numbered bool) {
	o.update(sql, statement, func(known *opening) { known.numbered = numbered })
}

// keepAlone records that a transaction that began with sql has failed for following others in its chain.
func (o *openings) keepAlone(sql string) {
	o.update(sql, 0, func(known *opening) { known.aloneUntil = known.conflicted.Add(openingLasts) })
}

func (o *openings) update(sql string, statement int, change func(*opening)) {
	form, now := sqltext.FormOf(sql), time.Now()
	o.mu.Lock()
	defer o.mu.Unlock()
	known, isKnown := o.byForm[form]
	if o.byForm == nil || !isKnown && len(o.byForm) >= maxOpenings {
		o.byForm = map[uint64]opening{}
	}
	if now.Sub(known.conflicted) >= openingLasts || statement > 0 && statement < known.from {
		known.from = max(statement, 1)
	}
	known.conflicted = now
	change(&known)
	o.byForm[form] = known
}

// find returns the statement before which a transaction that begins with sql should line up, or 0 if its like don't conflict.
func (o *openings) find(sql string) (from int, bid contention.Bid) {
	form := sqltext.FormOf(sql)
	o.mu.Lock()
	defer o.mu.Unlock()
	known := o.byForm[form]
	if time.Since(known.conflicted) >= openingLasts {
		return 0, bid
	}
	return known.from, contention.Bid{Alone: time.Now().Before(known.aloneUntil), Numbered: known.numbered}
}
