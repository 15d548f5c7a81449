package live

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/ration"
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
	slice   time.Duration
	// These are the earlier ones, until it has been answered.
	outcomes        []outcome
	position, index uint64
	// done counts the queries that it has answered, which are the first. nextFailed is the failure of the one after.
	done       int
	nextFailed error
	// behind says that it must wait for no change, since some query lacks a current result or someone awaits the round.
	behind bool
	// waiting ends when the round should wait no longer for a change, nor the next for its turn.
	waiting context.Context
}

// hold returns for how long a voter may hold the round back.
func (r *round) hold() time.Duration {
	switch {
	case r.behind:
		return 0
	case slices.ContainsFunc(r.outcomes, func(o outcome) bool { return o.timed }):
		return pollGap
	}
	return txn.LongestHold
}

// run makes rounds for as long as anyone wants them.
func (l *Queries) run() {
	var voter ids.Device // that gave the last answer, and may hold the next. It is zero after a failure
	failures, leader := 0, l.client.Courier.Leader()
	for r := l.begin(); r != nil; r = l.begin() {
		began, from, gap, networkChanged := time.Now(), r.position, roundGap, l.client.Device.NetworkChanged.Next()
		if now := l.client.Courier.Leader(); now != leader && !now.IsZero() { // only a leader knows whom a commit concerns
			leader, r.behind = now, r.behind || now != voter
		}
		r.behind = r.behind || voter == ids.Device{}
		var err error
		if voter, err = l.ask(r, voter); err != nil && !r.behind { // that says little, until an ordinary read has tried the other voters
			gap = pollGap
		} else if err := l.end(r, err); err != nil {
			failures++
			gap = task.Backoff(failures, pollGap/4, timing.AwaitedRetry)
		} else if failures = 0; Starves(r.nextFailed) {
			gap = time.Since(began) + pollGap
		} else if r.done < len(r.queries) && r.position != from { // a busy strand's rounds would never be held, and so never rest
			gap = time.Since(began) + pollGap/2
		}
		select {
		case <-time.After(gap - time.Since(began)):
		case <-networkChanged:
		case <-r.waiting.Done():
		}
		if failures > 0 {
			voter = ids.Device{}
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
	r := l.newRound()
	r.waiting, l.stopWaiting = context.WithCancel(l.client.Context())
	l.hurried = false
	return r
}

// newRound returns a round with the listed queries and their last results. The caller holds l.mu.
func (l *Queries) newRound() *round {
	// One that has just proved to be misplaced sits a round out, in which its watchers move it. If they don't, it stays,
	// since each such round is followed by one that waits for no change.
	staying := slices.DeleteFunc(slices.Clone(l.list), func(q *query) bool {
		misplaced := q.answered > 0 && l.misplaced(q)
		sitsOut := misplaced && q.answered == l.ended && !q.satOut
		q.satOut = misplaced && (q.satOut || sitsOut)
		return sitsOut
	})
	r := &round{number: l.begun, position: l.position, index: l.index, behind: l.hurried || len(staying) < len(l.list)}
	r.queries, r.slice = plan(staying)
	for _, q := range r.queries {
		r.outcomes = append(r.outcomes, q.outcome)
		r.behind = r.behind || q.trouble != nil || q.answered < max(q.wanted, 1) || q.position != l.position
	}
	return r
}

// ask brings a round's outcomes up to date, and returns the voter that did.
func (l *Queries) ask(r *round, voter ids.Device) (ids.Device, error) {
	if len(r.queries) == 0 { // it has only to erase what was kept
		return ids.Device{}, nil
	}
	var statements []programs.Statement
	for _, q := range r.queries {
		statements = append(statements, q.statement)
	}
	program, err := programs.OneShot(statements, programs.OneShotOptions{})
	if err != nil {
		return ids.Device{}, err
	}
	request := l.requestFor(r)
	var reply *wire.Reply
	if !r.behind {
		if reply, err = l.client.RunHeld(r.waiting, voter, program, request); reply.GetNeedsPieces() {
			r.behind = true
			request = l.requestFor(r)
		}
	}
	if r.behind {
		reply, voter, err = l.client.RunLive(l.client.Context(), program, request)
	}
	if err == nil {
		err = r.take(reply)
	}
	if errors.Is(err, programs.ErrOtherPieces) { // two pieces have one name
		r.behind, request = true, l.requestFor(r)
		request.HoldMs, request.TakesEdits, request.Pieces = 0, false, nil
		if reply, voter, err = l.client.RunLive(l.client.Context(), program, request); err == nil {
			err = r.take(reply)
		}
	}
	if err == nil && l.slow { // to the kept results, this is a read like any other
		err = l.other.Reach(l.client.Context(), r.position)
	}
	if err != nil {
		return ids.Device{}, err
	}
	return voter, nil
}

// requestFor says what the device has. A held round leaves out the pieces' names, which the voter that gave them knows.
func (l *Queries) requestFor(r *round) *wire.Live {
	request := &wire.Live{Position: r.position, HoldMs: uint32(r.hold().Milliseconds()), SliceMs: uint32(r.slice.Milliseconds()), Slow: l.slow, TakesEdits: true}
	for _, o := range r.outcomes {
		had := cmp.Or(o.pieces, new(programs.Pieces))
		if request.Seen = append(request.Seen, had.Digest); r.behind {
			request.Pieces = append(request.Pieces, had.Names)
		}
	}
	return request
}

// take reads a reply, or else changes nothing. A voter of an older program answers all the queries, and gives no times.
func (r *round) take(reply *wire.Reply) (err error) {
	took, nextFailed := reply.GetTookUs(), reply.GetNextFailed().Err()
	if len(took) == 0 && nextFailed == nil {
		took = make([]uint64, len(r.queries))
	}
	if len(took) > len(r.queries) || len(took) == len(r.queries) && nextFailed != nil {
		return failure.New(failure.Internal, "a storage member answered more live queries than it was asked")
	}
	outcomes, parts := slices.Clone(r.outcomes), programs.Decoder{Rest: reply.GetBody()}
	for i, us := range took {
		pieces := outcomes[i].pieces
		if edits := parts.Bytes(); len(edits) > 0 {
			if pieces, err = pieces.Apply(edits); err != nil {
				return err
			}
		}
		outcomes[i] = outcome{pieces, r.number, reply.GetPosition(), time.Duration(us) * time.Microsecond, reply.GetUsedClock()}
	}
	if parts.Bad || len(parts.Rest) > 0 {
		return txn.ErrNotOneQuery
	}
	r.outcomes, r.position, r.index, r.done, r.nextFailed = outcomes, reply.GetPosition(), reply.GetIndex(), len(took), nextFailed
	return nil
}

// Starves reports whether a live query has failed for a lack of memory or disk that it should wait out.
func Starves(err error) bool { return failure.IsShortage(err) && !ration.NeverFits(err) }

// end lets the watchers see what has become of a round, and returns any trouble that may pass.
func (l *Queries) end(r *round, err error) error {
	if l.client.Context().Err() != nil {
		return nil
	}
	l.saving.Lock()
	defer l.saving.Unlock()
	if err == nil {
		err = l.save(r)
	} else if !txn.Passing(err) && !failure.IsShortage(err) {
		l.fail(r, err)
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	defer l.changed.Broadcast()
	if l.ended, l.trouble = r.number, err; err != nil {
		for _, q := range r.queries {
			q.ended, q.trouble = r.number, err
		}
		return err
	}
	l.position, l.index = r.position, r.index
	for i, q := range r.queries[:r.done] {
		q.outcome, q.tried, q.ended, q.trouble, q.starved = r.outcomes[i], r.number, r.number, nil, false
	}
	if r.nextFailed != nil {
		q, reason := r.queries[r.done], failure.AtStatement(r.nextFailed, 1)
		if q.tried, q.ended, q.trouble, q.starved = r.number, r.number, reason, Starves(reason); !q.starved {
			q.err = reason
			l.prune()
			l.hurry() // which also erases its kept result
		}
	}
	return nil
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
