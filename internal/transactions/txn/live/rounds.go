package live

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/transactions/txn"
)

const (
	// roundGap is the least time from the start of one round to that of the next, unless someone is waiting for it.
	roundGap = 50 * time.Millisecond
	// pollGap replaces it after a voter has failed to hold a read, and is the longest hold of queries that ask for the time.
	pollGap = time.Second
)

// round is one read of the queries that were listed as it began.
type round struct {
	number  uint64
	queries []*query
	// results and position are the last round's, until this one has been answered.
	results  [][]byte
	position uint64
	hurried  bool
	// waiting ends when the round should wait no longer for a change, nor the next for its turn.
	waiting context.Context
}

// holder is the voter that gave the last answer, and for how long it may hold the next. It is zero after a failure.
type holder struct {
	voter ids.Device
	hold  time.Duration
}

// run makes rounds for as long as anyone wants them.
func (l *Queries) run() {
	var at holder
	failures := 0
	for r := l.begin(); r != nil; r = l.begin() {
		began, gap, networkChanged := time.Now(), roundGap, l.client.Device.NetworkChanged.Next()
		if r.hurried {
			at = holder{}
		}
		answered, err := l.ask(r, at)
		if err != nil && at.hold > 0 { // that says little, until an ordinary read has tried the other voters
			gap = pollGap
		} else if err := l.end(r, err); err != nil {
			failures++
			gap = task.Backoff(failures, pollGap/4, timing.AwaitedRetry)
		} else {
			failures = 0
		}
		at = answered
		select {
		case <-time.After(gap - time.Since(began)):
		case <-networkChanged:
		case <-r.waiting.Done():
		}
		if failures > 0 {
			at = holder{}
			_ = l.client.Device.Awake(r.waiting) // either way, begin decides what is next
		}
	}
}

// begin returns nil, and ends the goroutine's term, if no round is wanted.
func (l *Queries) begin() *round {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopWaiting(); !l.hurried && !l.watched() || l.client.Context().Err() != nil {
		l.running = false
		return nil
	}
	l.begun++
	r := l.newRound(l.begun)
	r.waiting, l.stopWaiting = context.WithCancel(l.client.Context())
	l.hurried = false
	return r
}

// newRound returns a round with the listed queries and their last results. The caller holds l.mu.
func (l *Queries) newRound(number uint64) *round {
	r := &round{number: number, queries: slices.Clone(l.list), position: l.position, hurried: l.hurried}
	for _, q := range r.queries {
		r.results = append(r.results, q.result)
	}
	return r
}

// ask brings a round's results up to date.
func (l *Queries) ask(r *round, at holder) (holder, error) {
	if len(r.queries) == 0 { // it has only to erase what was kept
		return holder{}, nil
	}
	request := &wire.Live{Position: r.position, HoldMs: uint32(at.hold.Milliseconds())}
	var statements []programs.Statement
	for i, q := range r.queries {
		statements, request.Seen = append(statements, q.statement), append(request.Seen, programs.AppendDigest(nil, r.results[i]))
	}
	program, err := programs.OneShot(statements, programs.OneShotOptions{})
	if err != nil {
		return holder{}, err
	}
	var reply *wire.Reply
	if at.hold > 0 {
		reply, err = l.client.RunHeld(r.waiting, at.voter, program, request)
	} else {
		reply, at.voter, err = l.client.RunLive(l.client.Context(), program, request)
	}
	if err != nil {
		return holder{}, err
	}
	parts := programs.Decoder{Rest: reply.GetBody()}
	for i := range r.results {
		if part := parts.Bytes(); len(part) > 0 {
			r.results[i] = part
		}
	}
	if parts.Bad || len(parts.Rest) > 0 {
		return holder{}, failure.New(failure.Invalid, "a live query must be one statement, with one result")
	}
	if r.position, at.hold = reply.GetPosition(), txn.LongestHold; reply.GetUsedClock() {
		at.hold = pollGap
	}
	return at, nil
}

// end lets the watchers see what has become of a round, and returns any trouble that may pass.
func (l *Queries) end(r *round, err error) error {
	if l.client.Context().Err() != nil {
		return nil
	}
	l.saving.Lock()
	defer l.saving.Unlock()
	if err == nil {
		err = l.save(r)
	} else if !txn.Passing(err) {
		l.fail(r, err)
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.ended, l.trouble = r.number, err; err == nil {
		l.position, l.answered = r.position, r.number
		for i, q := range r.queries {
			q.result = r.results[i]
		}
	}
	l.changed.Broadcast()
	return err
}

// fail ends the query that an error blames, or else all of the round's.
func (l *Queries) fail(r *round, err error) {
	blamed, reason := r.queries, *failure.From(err)
	if i := reason.Statement; i > 0 && i <= len(blamed) {
		blamed, reason.Statement = blamed[i-1:i], 1
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, q := range blamed {
		q.err = &reason
	}
	if l.prune(); errors.Is(err, failure.Removed) { // it will be shown nothing newer, so what it has on disk may stay
		l.ended, l.trouble = r.number, err
	} else {
		l.hurry()
	}
	l.changed.Broadcast()
}
