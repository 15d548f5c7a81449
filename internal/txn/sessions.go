package txn

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/sequencer"
	"github.com/strandline/strandline/internal/wire"
)

// Losing a session costs its device only a replay, so the limits can be tight.
const (
	maxSessions          = min(128, engine.MaxOpen/4)
	maxSessionsPerDevice = 16
	maxSessionBytes      = 8 << 20
	sessionIdle          = 10 * time.Second
)

// sessions holds, between their steps, the transactions that a node runs for other devices.
// The zero value is ready, and it is safe for concurrent use.
type sessions struct {
	mu   sync.Mutex
	idle []*session // oldest first
}

// caller is a device in a strand.
type caller struct {
	Strand ids.Strand
	Device ids.Device
}

type session struct {
	caller
	id      uint64
	reading *Reading
	tx      *engine.Tx
	expiry  *time.Timer
}

func (s *session) close() {
	s.tx.Close()
	s.reading.Release()
}

var errNoSession = failure.New(failure.CatchingUp, "the storage member no longer holds this transaction")

// Serve answers a step. reading is the snapshot for a step that opens a session, and otherwise nil.
func (t *sessions) Serve(ctx context.Context, pool *engine.Pool, from caller, step *wire.Step, reading *Reading) (*wire.Reply, error) {
	var s *session
	if reading == nil {
		s = t.take(named(from, step.GetSession()))
	} else {
		tx, err := pool.BeginFor(step.GetProgram(), reading.Base, reading.Env, !step.GetReadOnly())
		if err != nil {
			return nil, err
		}
		reading.Snapshot.Retain()
		s = &session{caller: from, id: step.GetSession(), reading: reading, tx: tx}
	}
	if s == nil {
		return nil, errNoSession
	}
	defer t.keep(s)
	body, err := s.tx.Answer(ctx, step.GetProgram(), sequencer.Budget)
	if err == nil && step.GetDescribe() != "" {
		var d engine.Description
		d, err = s.tx.Describe(step.GetDescribe())
		body = engine.AppendDescription(nil, d)
	}
	return &wire.Reply{Body: body, Position: s.reading.Env.Position, Index: s.reading.Snapshot.Index}, err
}

// End closes a session, if it is still there.
func (t *sessions) End(from caller, id uint64) { t.drop(named(from, id)) }

func named(from caller, id uint64) func(*session) bool {
	return func(s *session) bool { return s.caller == from && s.id == id }
}

// take removes the oldest session that matches, if any does.
func (t *sessions) take(matches func(*session) bool) *session {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.takeLocked(matches)
}

func (t *sessions) takeLocked(matches func(*session) bool) *session {
	i := slices.IndexFunc(t.idle, matches)
	if i < 0 {
		return nil
	}
	s := t.idle[i]
	t.idle = slices.Delete(t.idle, i, i+1)
	s.expiry.Stop()
	return s
}

// keep holds a session for its next step. Room is made at its own device's cost first.
func (t *sessions) keep(s *session) {
	if s.tx.Err() != nil || s.tx.Size() > maxSessionBytes {
		s.close()
		return
	}
	t.mu.Lock()
	own := 0
	for _, other := range t.idle {
		if other.Device == s.Device {
			own++
		}
	}
	evicted := t.takeLocked(func(other *session) bool {
		if own >= maxSessionsPerDevice {
			return other.Device == s.Device
		}
		return len(t.idle) >= maxSessions
	})
	s.expiry = time.AfterFunc(sessionIdle, func() { t.drop(func(other *session) bool { return other == s }) })
	t.idle = append(t.idle, s)
	t.mu.Unlock()
	if evicted != nil {
		evicted.close()
	}
}

func (t *sessions) drop(matches func(*session) bool) {
	for s := t.take(matches); s != nil; s = t.take(matches) {
		s.close()
	}
}

// Close ends a strand's sessions. None of its steps may be running.
func (t *sessions) Close(strand ids.Strand) {
	t.drop(func(s *session) bool { return s.Strand == strand })
}
