package localtxn

import (
	"context"
	"time"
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
