package txn

import (
	"context"
	"time"
)

// question is a request for a read index.
type question struct {
	asked  time.Time
	cancel context.CancelFunc
	// index or err is set before answered is closed.
	answered chan struct{}
	index    uint64
	err      error
}

// ask starts a question, which the caller must drop.
func (m *Manager) ask() *question {
	ctx, cancel := context.WithCancel(m.ctx)
	q := &question{asked: time.Now(), cancel: cancel, answered: make(chan struct{})}
	m.host.Spawn(func() {
		defer close(q.answered)
		q.index, q.err = m.host.ReadIndex(ctx)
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

// drop stops asking. q may be nil.
func (q *question) drop() {
	if q != nil {
		q.cancel()
	}
}
