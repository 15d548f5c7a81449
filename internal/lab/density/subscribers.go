package density

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/lab/load"
	"github.com/strandline/strandline/internal/lab/rig"
)

// feedPatience is far longer than the last payment should take to reach a subscriber.
const feedPatience = 3 * time.Minute

// entriesIfBalanced counts the ledger's entries cheaply. It gives no row if half of a payment shows.
var entriesIfBalanced = strandline.SQL("SELECT (SELECT coalesce(max(rowid), 0) FROM ledger) WHERE (SELECT sum(balance) FROM account) = 0")

// subscription is what a live query has shown of one strand.
type subscription struct {
	mu      sync.Mutex
	entries int64
	// wrong is the first wrong result or error. None is taken after it.
	wrong error
}

// watch runs until the subscriber is closed.
func (s *subscription) watch(ctx context.Context, strand *strandline.Strand) {
	for result, err := range strand.Watch(ctx, entriesIfBalanced) {
		var entries int64
		if err == nil {
			entries, err = load.Scalar(result.Rows)
		}
		s.mu.Lock()
		if err == nil && entries < s.entries {
			err = fmt.Errorf("it went back from %d entries to %d", s.entries, entries)
		}
		s.entries, s.wrong = entries, err
		s.mu.Unlock()
		if err != nil {
			return
		}
	}
}

// await waits until the live query has shown so many entries.
func (s *subscription) await(ctx context.Context, committed int64) error {
	for {
		s.mu.Lock()
		entries, wrong := s.entries, s.wrong
		s.mu.Unlock()
		if wrong != nil || entries >= committed {
			return wrong
		}
		if !load.SleepUntil(ctx, time.Now().Add(50*time.Millisecond)) {
			return fmt.Errorf("it has shown %d of %d payments", entries, committed)
		}
	}
}

func checkSubscriptions(ctx context.Context, subscriptions []subscription, books load.Books) (v rig.Verdict) {
	ctx, cancel := context.WithTimeout(ctx, feedPatience)
	defer cancel()
	for i := range subscriptions {
		var committed int64
		for _, r := range books[i].Journal.Records() {
			if r.Outcome == load.Committed {
				committed++
			}
		}
		if err := subscriptions[i].await(ctx, committed); err != nil {
			v.Violate("the live query of strand %d: %v", i, err)
		}
	}
	return v
}
