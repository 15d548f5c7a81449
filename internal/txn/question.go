package txn

import (
	"context"
	"time"

	"github.com/strandline/strandline/internal/local"
	"github.com/strandline/strandline/internal/task"
)

// question is a request for a read index.
type question struct {
	asked  time.Time
	cancel context.CancelFunc
	// ended, and index or err, are set before answered is closed.
	answered chan struct{}
	ended    time.Time
	index    uint64
	err      error
}

// ask starts a question, which the caller must drop.
func (m *Manager) ask() *question {
	ctx, cancel := context.WithCancel(m.ctx)
	q := &question{asked: time.Now(), cancel: cancel, answered: make(chan struct{})}
	m.strand.Go(func() {
		defer close(q.answered)
		q.index, q.err = m.reader.ReadIndex(ctx)
		q.ended = time.Now()
	})
	return q
}

func (q *question) failed() bool {
	select {
	case <-q.answered:
		return q.err != nil
	default:
		return false
	}
}

// justFailed returns the error of a search for the voters that has only now ended, since another would double
// its caller's wait. q may be nil.
func (q *question) justFailed() error {
	const recently = time.Second
	if q == nil || !q.failed() || time.Since(q.ended) > recently {
		return nil
	}
	return q.err
}

// drop stops asking. q may be nil.
func (q *question) drop() {
	if q != nil {
		q.cancel()
	}
}

// whileQuorum returns a context that also ends, with the reason, if a long wait turns out to have no majority behind it.
func (m *Manager) whileQuorum(ctx context.Context) (_ context.Context, stop func()) {
	return whileAnswered(ctx, m.strand, time.Now(), m.reader.ReadIndex)
}

// whileAnswered is whileQuorum for a wait that began earlier, and any way of asking the voters.
func whileAnswered[T any](ctx context.Context, s *local.Strand, began time.Time, ask func(context.Context) (T, error)) (_ context.Context, stop func()) {
	const late = 500 * time.Millisecond // which leaves a search time to fail within five seconds
	ctx, cancel := context.WithCancelCause(ctx)
	s.Go(func() {
		for wait := late - time.Since(began); task.Sleep(ctx, wait); wait = late {
			if _, err := ask(ctx); err != nil {
				cancel(err)
			}
		}
	})
	return ctx, func() { cancel(nil) }
}
