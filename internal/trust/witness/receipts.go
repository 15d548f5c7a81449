package witness

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/disk/store"
)

// An only voter has no fellow to hold its commits against it. So it acknowledges a write only once one of the strand's
// relays has taken a mark whose count was raised after that write had been synced. Any state of the disk that lacks the
// write has a lower count, and the mark accuses it, so a start that has heard every one of those relays misses no commit.
// No wait here ends in a permission. Running out of patience only decides when a caller is refused.

// receiptLife is how long a receipt shows that the next is likely, beyond the time that it takes to get one.
const receiptLife = time.Second

// Relays names the relays of one strand by their keys, since each may have several addresses.
type Relays []ids.Device

// A Waiter is told when it is worth asking [Witness.Marked] again. Kick must not block.
type Waiter interface{ Kick() }

// receipts is the node's wish to have its log witnessed. One mark serves all the writes that wait.
type receipts struct {
	// marking is held while the count is raised and filed, and guards last.
	marking task.LongLock
	last    filing
	// raising is when the first raise of the count began that has yet to succeed, or nil.
	raising atomic.Pointer[time.Time]

	// The marks' lock guards the rest. begun counts the filings.
	wanted  store.LogMark
	begun   uint64
	waiters map[Waiter]struct{}
	// trip is the longest round trip to a relay that works, as the network last gave it.
	trip time.Duration
}

// filing is a mark that has been handed to the network, and how much of the log it covers.
type filing struct {
	serial  uint64
	covered store.LogMark
	secret  [32]byte
	relays  []string
}

// receipt is one relay's latest, and the search for its next.
type receipt struct {
	covered store.LogMark
	at      time.Time
	sought  bool
}

// each visits the addresses at which the node knows some relays. The caller holds m.mu.
func (m *marks) each(relays Relays) func(func(string, *markedRelay) bool) {
	return func(yield func(string, *markedRelay) bool) {
		for address, relay := range m.relays {
			if slices.Contains(relays, relay.key) && !yield(address, relay) {
				return
			}
		}
	}
}

// Marked returns how much of a log that is durable up to a mark one of some relays has witnessed. If that is less,
// it kicks the waiter later.
func (w *Witness) Marked(relays Relays, durable store.LogMark, waiter Waiter) (covered store.LogMark) {
	m := w.marks
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, relay := range m.each(relays) {
		covered = max(covered, relay.receipt.covered)
	}
	if covered >= durable {
		return durable
	}
	m.receipts.wanted, m.receipts.waiters[waiter] = max(m.receipts.wanted, durable), struct{}{}
	m.seekReceipts(relays)
	return covered
}

// InReach reports whether one of some relays has just taken a mark, so that a write is unlikely to be left in doubt.
func (w *Witness) InReach(relays Relays) bool {
	m := w.marks
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, relay := range m.each(relays) {
		if !relay.failed && time.Since(relay.receipt.at) < receiptLife+m.receipts.trip {
			return true
		}
	}
	return false
}

// Reach has a mark filed, and reports false unless some relays are [Witness.InReach] in the time that that should take.
// If it is the node's own disk that holds the mark up, the relays are not to blame.
func (w *Witness) Reach(ctx context.Context, relays Relays) bool {
	m := w.marks
	for began := time.Now(); ; {
		heard := m.heard.Next()
		if w.InReach(relays) {
			return true
		}
		left := m.patience() + markEvery - time.Since(began) // a question that was already out may have to fail first
		if left <= 0 || ctx.Err() != nil {
			since := m.receipts.raising.Load()
			return since != nil && time.Since(*since) > markEvery
		}
		task.Locked(&m.mu, func() { m.seekReceipts(relays) })
		select {
		case <-heard:
		case <-time.After(left):
		case <-ctx.Done():
		}
	}
}

// Heard reports whether each of some relays has shown this run what it holds. Any one may be alone in having the latest mark.
func (w *Witness) Heard(relays Relays) bool {
	heard := func() bool {
		return w.marks.count(relays, func(r *markedRelay) bool { return r.answered }) == len(relays)
	}
	if heard() {
		return true
	}
	w.marks.missed.Store(true)
	return heard() // an answer may have come just before that
}

// Likely counts those of some relays that have not failed their last question, or are only far away.
func (w *Witness) Likely(relays Relays) int {
	m := w.marks
	return m.count(relays, func(r *markedRelay) bool { return !r.failed || r.far })
}

// count returns how many of some relays pass a test at any of their addresses.
func (m *marks) count(relays Relays, test func(*markedRelay) bool) (n int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for i := range relays {
		for _, relay := range m.each(relays[i : i+1]) {
			if test(relay) {
				n++
				break
			}
		}
	}
	return n
}

// patience is how long a question to a relay may take. It may wait for one that is on its way, and need repeating.
func (m *marks) patience() time.Duration {
	trips := map[ids.Device]time.Duration{}
	for _, state := range m.network.Relays(ids.Strand{}) {
		if key := keyOf(state.Address); state.Problem == "" {
			trips[key] = max(trips[key], min(state.RoundTrip, timing.Dial))
		}
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.receipts.trip = 0
	for _, relay := range m.relays {
		relay.far = trips[relay.key] >= relayPatience/2
		m.receipts.trip = max(m.receipts.trip, trips[relay.key])
	}
	return relayPatience + 3*m.receipts.trip
}

// seekReceipts asks each of some relays for a receipt, unless a question is out. The caller holds m.mu.
func (m *marks) seekReceipts(relays Relays) {
	for address, relay := range m.each(relays) {
		if !relay.receipt.sought && m.network != nil && m.ctx.Err() == nil {
			relay.receipt.sought = true
			after := m.receipts.begun
			m.askers.Go(func() { m.fetchReceipt(address, relay, after) })
		}
	}
}

// fetchReceipt has a relay take a filing that is later than the given one.
func (m *marks) fetchReceipt(address string, relay *markedRelay, after uint64) {
	began := time.Now()
	f, err := m.fileAt(address, relay, after)
	task.Locked(&m.mu, func() {
		if relay.failed = errors.Is(err, errNoReceipt); err == nil && f.relays != nil {
			relay.receipt.covered, relay.receipt.at = f.covered, time.Now()
		}
	})
	if err != nil {
		m.w.log.Debug("an only voter's writes have no mark", "cause", err)
		task.Sleep(m.ctx, markEvery-time.Since(began))
	}
	task.Locked(&m.mu, func() { relay.receipt.sought = false })
	m.tellWaiters()
}

func (m *marks) tellWaiters() {
	m.mu.Lock()
	waiters := slices.Collect(maps.Keys(m.receipts.waiters))
	clear(m.receipts.waiters)
	m.mu.Unlock()
	for _, waiter := range waiters {
		waiter.Kick()
	}
	m.heard.Broadcast()
}

var (
	errNoReceipt = errors.New("the relay has not taken the mark")
	errNoFiling  = errors.New("this disk may leave no mark")
)

// fileAt returns a filing that a relay has taken. That is zero if the disk's id has just changed.
func (m *marks) fileAt(address string, relay *markedRelay, after uint64) (filing, error) {
	if err := m.awaitAnswer(address, relay); err != nil {
		return filing{}, errors.Join(errNoReceipt, err)
	}
	f, err := m.markLog(address, after)
	if err != nil || f.relays == nil {
		return filing{}, err
	}
	ctx, cancel := context.WithTimeout(m.ctx, m.patience())
	defer cancel()
	switch err := m.network.Filed(ctx, f.secret, address); {
	case err == nil:
		return f, nil
	case f.secret != m.secret(m.w.lineage().GetId()):
		return filing{}, nil // the relay is not to blame
	default:
		return filing{}, errors.Join(errNoReceipt, err)
	}
}

// awaitAnswer returns once a relay may be given a mark. One that has yet to answer in this run is asked at once, since it may be back.
func (m *marks) awaitAnswer(address string, relay *markedRelay) error {
	answered := func() bool { return slices.Contains(m.answered(), address) }
	if answered() {
		return nil
	}
	task.Notify(relay.hurry)
	ctx, cancel := context.WithTimeout(m.ctx, m.patience())
	defer cancel()
	return m.heard.Until(ctx, answered)
}

// markLog returns a filing for a relay that is later than the given one, and makes it if another relay's turn has not.
// It reads nothing first, since the filing replaces only a mark that has been judged: see [marks.guard].
func (m *marks) markLog(address string, after uint64) (f filing, _ error) {
	r := &m.receipts
	r.marking.Lock()
	defer r.marking.Unlock()
	if r.last.serial > after && slices.Contains(r.last.relays, address) {
		return r.last, nil
	}
	m.doubtUnlessShown()
	task.Locked(&m.mu, func() {
		r.begun++
		f = filing{serial: r.begun, covered: r.wanted}
	})
	r.raising.CompareAndSwap(nil, new(time.Now()))
	if err := m.w.raise(); err != nil {
		return filing{}, err
	}
	r.raising.Store(nil)
	if !m.w.mayMark() {
		return filing{}, errNoFiling
	}
	m.w.AwaitAlert() // a clone may have reached only another relay
	f.secret, f.relays = m.file(false)
	r.last = f
	return f, nil
}
