package localtxn

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

// Losing a session costs its device a replay, and its snapshot. Memory is limited for sessions together, since the size
// of one depends on what its connection did before.
const (
	maxSessions          = min(128, engine.MaxOpen/4)
	maxSessionsPerDevice = 16
	maxBytes             = maxSessions * (8 << 20)
	maxBytesPerDevice    = min(256<<20, maxBytes)
	// A large reply is given time to cross a slow link before its session counts as idle.
	slowLinkBytesPerS = 32 << 10
	longestReply      = time.Minute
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
	size    int64 // after its last step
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
		tx, err := pool.BeginFor(ctx, step.GetProgram(), reading.Base, reading.Env, !step.GetReadOnly())
		if err != nil {
			return nil, err
		}
		reading.Snapshot.Retain()
		s = &session{caller: from, id: step.GetSession(), reading: reading, tx: tx}
	}
	if s == nil {
		return nil, errNoSession
	}
	body, err := s.tx.Answer(ctx, step.GetProgram(), sequencer.Budget)
	if err == nil && step.GetDescribe() != "" {
		var d programs.Description
		d, err = s.tx.Describe(ctx, step.GetDescribe(), sequencer.Budget)
		body = programs.AppendDescription(nil, d)
	}
	reply := s.reading.reply()
	reply.Body = body
	t.keep(s, len(body))
	return reply, err
}

// End closes a session, if it is still there.
func (t *sessions) End(from caller, id uint64) { t.drop(named(from, id)) }

// EndUnlessCovered closes a device's sessions that began with a right which it no longer holds. It then repeats
// their statements in new ones, if it still may.
func (t *sessions) EndUnlessCovered(from caller, held caps.Set) {
	t.drop(func(s *session) bool { return s.caller == from && !held.Covers(s.reading.Env.Caps) })
}

// Renew starts a session's idle time again.
func (t *sessions) Renew(from caller, id uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if i := slices.IndexFunc(t.idle, named(from, id)); i >= 0 {
		t.idle[i].expiry.Reset(txn.SessionIdle)
	}
}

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

// keep holds a session for its next step, which can't come before the reply to this one has arrived.
func (t *sessions) keep(s *session, replyBytes int) {
	if s.tx.Err() != nil {
		s.close()
		return
	}
	s.size = s.tx.Size()
	idle := txn.SessionIdle + min(time.Duration(replyBytes)*time.Second/slowLinkBytesPerS, longestReply)
	var evicted []*session
	task.Locked(&t.mu, func() {
		s.expiry = time.AfterFunc(idle, func() { t.drop(func(other *session) bool { return other == s }) })
		t.idle = append(t.idle, s)
		// Room is made at its own device's cost first.
		evicted = t.evict(evicted, maxSessionsPerDevice, maxBytesPerDevice, func(other *session) bool { return other.Device == s.Device })
		evicted = t.evict(evicted, maxSessions, maxBytes, func(*session) bool { return true })
	})
	for _, other := range evicted {
		other.close()
	}
}

// evict removes sessions until those that match are within the limits: the largest for bytes, and the oldest for number.
func (t *sessions) evict(evicted []*session, most int, mostBytes int64, matches func(*session) bool) []*session {
	for {
		var count int
		var bytes int64
		var largest *session
		for _, s := range t.idle {
			if !matches(s) {
				continue
			}
			if count, bytes = count+1, bytes+s.size; largest == nil || s.size > largest.size {
				largest = s
			}
		}
		switch {
		case bytes > mostBytes:
			evicted = append(evicted, t.takeLocked(func(s *session) bool { return s == largest }))
		case count > most:
			evicted = append(evicted, t.takeLocked(matches))
		default:
			return evicted
		}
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
