package witness

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/store"
)

// An only voter has no fellow to hold its commits against it. So it acknowledges a write only once a relay has taken a
// mark whose count was raised after that write had been synced. Any state of the disk that lacks the write has a lower
// count, and the mark accuses it. With no relay in reach it goes on without, since it must work offline.

// A Waiter is told when it is worth asking [Witness.Marked] again. Kick must not block.
type Waiter interface{ Kick() }

// receipts is how far the relays have witnessed the node's log. One mark serves all the writes that wait.
type receipts struct {
	fetcher *task.Worker
	// asking says that the fetcher waits for the relays, and not for the disk.
	asking atomic.Bool
	// trip is the round trip to the nearest relay that works, as the network last gave it.
	trip atomic.Int64

	mu          sync.Mutex
	wanted, had store.LogMark
	waiters     map[Waiter]struct{}
	// failed is when the relays last gave none, unless they have given one since.
	failed time.Time
}

func (r *receipts) lastTrip() time.Duration { return time.Duration(r.trip.Load()) }

// Marked returns how much of a log that is durable up to a mark an only voter may acknowledge. If that is less, it kicks
// the waiter later. nearest says whether the network thinks that some relay works, though none has lately taken a mark.
func (w *Witness) Marked(durable store.LogMark, waiter Waiter, nearest func() (trip time.Duration, works bool)) store.LogMark {
	r := &w.marks.receipts
	inReach := func() bool {
		trip, works := nearest()
		r.trip.Store(int64(trip))
		return works
	}
	if len(w.marks.listed()) == 0 || w.marks.answered() == nil && !inReach() {
		return durable
	}
	r.mu.Lock()
	failed := r.failed
	r.mu.Unlock()
	returned := !failed.IsZero() && time.Since(failed) > timing.AwaitedRetry && inReach()
	r.mu.Lock()
	defer r.mu.Unlock()
	if returned {
		r.failed = time.Time{}
	}
	if durable <= r.had {
		return durable
	}
	r.wanted = max(r.wanted, durable)
	if r.fetcher.Kick(); !r.failed.IsZero() {
		return durable
	}
	r.waiters[waiter] = struct{}{}
	return r.had
}

// AwaitsReceipt reports whether a question to the relays is out, for writes that [Witness.Marked] holds back.
func (w *Witness) AwaitsReceipt() bool { return w.marks.receipts.asking.Load() }

var errNoReceipt = errors.New("no relay has taken the mark")

// fetchReceipt is the fetcher's work.
func (m *marks) fetchReceipt() {
	r := &m.receipts
	r.mu.Lock()
	needless := r.wanted <= r.had
	r.mu.Unlock()
	if needless {
		return
	}
	began := time.Now()
	covered, err := m.markLog()
	r.mu.Lock()
	if errors.Is(err, errNoReceipt) {
		r.failed = time.Now()
	} else if covered != 0 {
		r.had, r.failed = covered, time.Time{}
	}
	waiters := r.waiters
	r.waiters = map[Waiter]struct{}{}
	r.mu.Unlock()
	for waiter := range waiters {
		waiter.Kick()
	}
	if err != nil {
		m.w.log.Debug("an only voter's writes have no mark", "cause", err)
		task.Sleep(m.ctx, markEvery-time.Since(began))
	}
}

// markLog has a relay take a mark, and returns how much of the log that covers. It is 0 if the disk's id has just changed.
func (m *marks) markLog() (store.LogMark, error) {
	began := time.Now()
	if err := m.untilOneAnswers(m.readPatience(), m.listed(), m.read); err != nil {
		return 0, err
	}
	// The filing may have to wait for one that is on its way. A reading that had already begun took less than a round trip.
	patience := relayPatience + min(max(time.Since(began), m.receipts.lastTrip()), relayPatience)
	m.doubtUnlessShown()
	m.receipts.mu.Lock()
	covered := m.receipts.wanted
	m.receipts.mu.Unlock()
	if err := m.w.raise(); err != nil {
		return 0, err
	}
	m.w.AwaitAlert() // or a pause since the reading could let this mark replace a clone's
	secret, relays := m.file(false)
	if relays == nil {
		return 0, nil
	}
	err := m.untilOneAnswers(patience, relays, func(ctx context.Context, address string) error { return m.network.Filed(ctx, secret, address) })
	if err != nil && secret != m.secret(m.w.lineage().GetId()) {
		return 0, nil // the relays are not to blame
	}
	return covered, err
}

// readPatience allows for the two readings that a run begins with, if a relay is known to be near enough to answer them.
func (m *marks) readPatience() time.Duration {
	if trip := m.receipts.lastTrip(); trip == 0 || trip >= relayPatience || m.answered() != nil {
		return relayPatience
	}
	return 3*relayPatience + rivalTime // one question may be about to run out, and a first round trip is only a guess
}

// listed returns all the relays, whether or not they have answered.
func (m *marks) listed() []string {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Sorted(maps.Keys(m.relays))
}

// read judges the mark at a relay. One that has yet to answer in this run is asked at once, since it may be back.
func (m *marks) read(ctx context.Context, address string) error {
	if answered := func() bool { return slices.Contains(m.answered(), address) }; !answered() {
		m.mu.Lock()
		if relay := m.relays[address]; relay != nil {
			task.Notify(relay.hurry)
		}
		m.mu.Unlock()
		return m.heard.Until(ctx, answered)
	}
	lineage := m.w.lineage().GetId()
	found, err := m.lookUp(ctx, relayPatience, lineage, []string{address})
	m.w.judgeNews(found, lineage)
	return err
}

// untilOneAnswers puts a question to all the given relays at once.
func (m *marks) untilOneAnswers(within time.Duration, relays []string, ask func(ctx context.Context, address string) error) error {
	ctx, cancel := context.WithTimeout(m.ctx, within)
	defer cancel()
	m.receipts.asking.Store(true)
	defer m.receipts.asking.Store(false)
	answers := make(chan error, len(relays))
	for _, address := range relays {
		m.questions.Go(func() { answers <- ask(ctx, address) })
	}
	failures := errNoReceipt
	for range relays {
		err := <-answers
		if err == nil {
			return nil
		}
		failures = errors.Join(failures, err)
	}
	return failures
}
