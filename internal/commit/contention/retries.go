package contention

import (
	"context"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
)

// recogniseWithin is how soon after a conflict a new transaction is taken for its retry.
const recogniseWithin = lingerTime / 2

// Retries guesses which rows a transaction will want before it has named them. Nothing ties a retry to the attempt that
// lost, except that it begins at once. So a round's losers hear of their conflicts one at a time, and whatever begins
// next inherits the [Bid.Subject]. A wrong guess changes only the order of the line.
//
// It is safe for concurrent use, and the zero value is ready.
type Retries struct {
	inherited task.Signal

	mu sync.Mutex
	// subject is that of the loser that was told last. It is on offer until then.
	subject uint64
	until   time.Time
}

// Lost returns when a transaction may be told of its conflict.
func (r *Retries) Lost(ctx context.Context, subject uint64) {
	for giveUp := time.Now().Add(PlaceTime); subject != 0 && time.Now().Before(giveUp); {
		inherited := r.inherited.Next()
		wait := r.offer(subject)
		if wait <= 0 {
			return
		}
		select {
		case <-inherited:
		case <-time.After(wait):
		case <-ctx.Done():
			return
		}
	}
}

// offer returns how much longer an earlier subject is on offer, if one is.
func (r *Retries) offer(subject uint64) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	wait := time.Until(r.until)
	if wait <= 0 {
		r.subject, r.until = subject, time.Now().Add(recogniseWithin)
	}
	return wait
}

// Begin returns the likely subject of a new transaction, or 0.
func (r *Retries) Begin() uint64 {
	r.mu.Lock()
	defer r.mu.Unlock()
	if !time.Now().Before(r.until) {
		return 0
	}
	r.until = time.Time{}
	r.inherited.Broadcast()
	return r.subject
}
