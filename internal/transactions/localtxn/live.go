package localtxn

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/commit/sequencer"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/replication/replica"
	"github.com/strandline/strandline/internal/sql/caps"
	"github.com/strandline/strandline/internal/sql/engine"
	"github.com/strandline/strandline/internal/sql/programs"
	"github.com/strandline/strandline/internal/state/member"
	"github.com/strandline/strandline/internal/transactions/txn"
)

const (
	confirmEvery = 200 * time.Millisecond
	// maxLooking bounds a strand's looks that queue for a turn, since one commit may wake thousands.
	maxLooking = 16
	// worthAsking is the size of a result from which it is cheaper to ask a device for its pieces than to send it whole.
	worthAsking = 2 << 10
)

// liveRead is the remote read of a device's live queries.
type liveRead struct {
	*Server
	who     holder
	queries []*liveQuery
	asked   *wire.Live
	promise member.Promise
	// confirmed is the replica's epoch, once that is known to be as new as the call.
	confirmed *uint64
}

// liveQuery is one of them.
type liveQuery struct {
	statement programs.Statement
	hash      [sha256.Size]byte
	// seen is the digest of the device's result, and names those of its pieces, once they are known.
	seen, names []byte
}

// program is not kept, since a short call can repeat a long statement.
func (q *liveQuery) program() ([]byte, error) {
	return programs.OneShot([]programs.Statement{q.statement}, programs.OneShotOptions{})
}

// liveAnswer is what they give on one snapshot.
type liveAnswer struct {
	*wire.Reply
	// news says that the device lacks a result, or must ask for more.
	news bool
	// inputs are those of all the results. With fleeting, any commit may change one.
	inputs   []replica.Input
	fleeting bool
}

// RunLive answers the remote read of a device's live queries, without what the device has of their results.
// It is as fresh as any other, whether or not it is held back, and the device's rights are checked on the state that it shows.
func (s *Server) RunLive(ctx context.Context, from ids.Device, program []byte, live *wire.Live, promise member.Promise) (_ *wire.Reply, err error) {
	l := &liveRead{Server: s, who: holder{caller{Strand: s.ID, Device: from}, live.GetSlow()}, asked: live, promise: promise}
	if l.queries, err = liveQueriesOf(program, live); err != nil {
		return nil, err
	}
	if live.GetHoldMs() > 0 {
		if found, err := l.hold(ctx); err != nil {
			return nil, err
		} else if found != nil {
			return found.Reply, nil
		}
	}
	r, err := l.reading(ctx)
	if err != nil { // a fresh read will say why, if that matters
		if r, err = unlessClosed(s.readFor(ctx, from, 0)); err != nil {
			return nil, err
		}
	}
	defer r.Release()
	return s.inTurn(ctx, from, promise, func(ctx context.Context) (*wire.Reply, error) {
		a, err := l.answer(ctx, r)
		return a.Reply, err
	})
}

// confirm makes sure that the replica has every commit acknowledged before the call. So has each later state of its epoch,
// and a hold can then answer as soon as it has news, where a read index would take another round trip.
func (l *liveRead) confirm(ctx context.Context) error {
	r, err := unlessClosed(l.readFor(ctx, l.who.Device, 0))
	if err == nil {
		l.confirmed = new(r.Base.Epoch)
		r.Release()
	}
	return err
}

var errUnconfirmed = errors.New("the replica is not known to be as new as the call")

// reading returns the replica's present state, if that follows from a confirmed one.
func (l *liveRead) reading(ctx context.Context) (*Reading, error) {
	if l.confirmed == nil || !l.votes() || !l.Verified() {
		return nil, errUnconfirmed
	}
	r, err := unlessClosed(l.reader.reading(ctx, l.who.Device, txn.Fresh))
	if err == nil && r.Base.Epoch != *l.confirmed {
		r.Release()
		return nil, errUnconfirmed
	}
	return r, err
}

func liveQueriesOf(program []byte, live *wire.Live) (queries []*liveQuery, _ error) {
	statements, err := programs.DecodeOneShot(program)
	if err != nil {
		return nil, err
	} else if len(statements) > txn.MaxLiveQueries {
		return nil, programs.ErrMalformed()
	}
	for i, s := range statements {
		q := &liveQuery{statement: s}
		alone, err := q.program()
		if err != nil {
			return nil, err
		} else if len(alone) > txn.MaxLiveQueryBytes {
			return nil, programs.ErrMalformed()
		}
		q.hash = sha256.Sum256(alone)
		if i < len(live.GetSeen()) {
			q.seen = live.GetSeen()[i]
		}
		if i < len(live.GetPieces()) {
			q.names = live.GetPieces()[i]
		}
		queries = append(queries, q)
	}
	return queries, nil
}

var (
	errReplyFull   = errors.New("the reply has no room for another result")
	errNeedsPieces = errors.New("the device has not named its pieces")
)

// answer runs each query by itself, with all the limits of a read, until the device's slice of time or the reply is full.
func (l *liveRead) answer(ctx context.Context, r *Reading) (_ *liveAnswer, err error) {
	a := &liveAnswer{Reply: r.reply()}
	slice := time.Duration(l.asked.GetSliceMs()) * time.Millisecond
	over := time.Now().Add(min(cmp.Or(slice, protocol.MaxTime), protocol.MaxTime))
	for i := 0; err == nil && i < len(l.queries) && (i == 0 || time.Now().Before(over)); i++ {
		err = l.add(ctx, r, l.queries[i], a)
	}
	partial := len(a.TookUs) < len(l.queries)
	switch a.news = a.news || partial; {
	case errors.Is(err, errNeedsPieces):
		a.Reply = &wire.Reply{Position: a.Position, Index: a.Index, NeedsPieces: true}
	case partial && slice == 0: // an older program can't take a part
		if err == nil || errors.Is(err, errReplyFull) {
			err = failure.New(failure.TooLarge, "the live queries pass the limits of one read")
		}
		return a, failure.AtStatement(err, len(a.TookUs)+1)
	case err == nil, errors.Is(err, errReplyFull):
	case ctx.Err() == nil && (failure.IsShortage(err) || !txn.Passing(failure.From(err))):
		a.NextFailed = wire.FailureOf(err)
	default: // it is this voter's, and no fault of the query
		return a, err
	}
	return a, nil
}

// add puts in an answer what the device lacks of a query's result.
func (l *liveRead) add(ctx context.Context, r *Reading, q *liveQuery, a *liveAnswer) error {
	result, err := l.resultOf(ctx, r, q)
	if err != nil {
		return err
	}
	var part []byte
	switch {
	case bytes.Equal(result.Digest, q.seen):
		q.names = result.Names
	case !l.asked.GetTakesEdits():
		part = result.Whole
	case result.splices != nil && bytes.Equal(result.splicedOn, q.seen):
		part = result.splices
	case len(l.asked.GetPieces()) == 0 && q.names == nil && len(q.seen) > 0 && len(result.Whole) >= worthAsking:
		return errNeedsPieces
	default:
		part = result.Edits(q.names)
	}
	if len(a.Body)+len(part) > txn.MaxLiveReply {
		return errReplyFull
	}
	a.Body, a.news = programs.AppendBytes(a.Body, part), a.news || part != nil
	a.inputs = append(a.inputs, result.inputs...)
	a.fleeting = a.fleeting || result.fleeting || slices.Contains(result.inputs, replica.Input{Table: engine.AnyTable})
	took := result.took
	if r.Env.Caps.Confined() { // a finer time could tell of hidden rows
		took = took.Round(10 * time.Millisecond)
	}
	a.TookUs, a.UsedClock = append(a.TookUs, uint64(took.Microseconds())), a.UsedClock || result.usedClock
	return nil
}

// recall returns a query's last results, and learns the device's pieces from them if it can.
func (l *liveRead) recall(q *liveQuery, held caps.Set) []*liveResult {
	last, names := l.shared.recent.find(l.ID, liveKey{q.hash, held, l.who.Device}, q.seen)
	if q.names == nil && len(l.asked.GetPieces()) == 0 {
		q.names = names
	}
	return last
}

// resultOf runs a query, unless an earlier run is certain to have given the same.
func (l *liveRead) resultOf(ctx context.Context, r *Reading, q *liveQuery) (*liveResult, error) {
	earlier := l.recall(q, r.Env.Caps)
	for _, last := range earlier {
		// Unchanged is asked first, since a replica follows its tables only from then on.
		if !last.fleeting && last.epoch == r.Base.Epoch && (l.Replica.Unchanged(last.inputs, min(last.index, r.Base.Index)) || last.index == r.Base.Index) {
			return last, nil
		}
	}
	program, err := q.program()
	if err != nil {
		return nil, err
	}
	budget, began := sequencer.Budget, time.Now()
	budget.ListsInputs = true
	o := l.Device.Pool.Trial(ctx, r.Base, r.Env, program, true, budget)
	if o.Err != nil {
		return nil, o.Err
	}
	result := &liveResult{
		Pieces: programs.Cut(o.Results), epoch: r.Base.Epoch, index: r.Base.Index, fleeting: o.Inputs.Fleeting, usedClock: o.UsedClock, took: time.Since(began),
	}
	for _, name := range o.Inputs.Tables {
		result.inputs = append(result.inputs, replica.Input{Table: wire.Text(name)})
	}
	for _, name := range o.Inputs.Own {
		result.inputs = append(result.inputs, replica.Input{Table: name, Member: r.Env.Member})
	}
	if len(earlier) > 0 {
		result.follow(earlier[len(earlier)-1])
	}
	key := liveKey{statement: q.hash, caps: r.Env.Caps}
	if o.Inputs.Personal || o.Inputs.Fleeting {
		key.device = l.who.Device
	}
	l.shared.recent.add(l.ID, key, result)
	return result, nil
}

// hold returns once a result seems to have changed, or the time is up. It gives the answer of a look that has found a change.
func (l *liveRead) hold(ctx context.Context) (*liveAnswer, error) {
	asker, err := l.MemberOf(l.who.Device)
	if err != nil {
		return nil, err
	}
	_, held, _ := l.Replica.State().Roster.Authority(l.who.Device) // only to find hints by
	var beating sync.WaitGroup
	defer beating.Wait()
	call := ctx
	ctx, cancel := context.WithTimeout(ctx, min(time.Duration(l.asked.GetHoldMs())*time.Millisecond, txn.LongestHold))
	defer cancel()
	leave, ok := l.shared.holds.enter(l.who, asker, cancel)
	if !ok {
		return nil, failure.New(failure.Overloaded, "the storage member has too many live queries")
	}
	defer leave()
	for _, q := range l.queries { // before other devices' looks replace the results that this one has
		l.recall(q, held)
	}
	beating.Go(func() {
		first := txn.HoldBeat
		if !l.asked.GetTakesEdits() { // an older program expects a word as soon as for any read
			first = txn.HedgeAfter / 4
		}
		for wait := first; task.Sleep(ctx, wait); wait = txn.HoldBeat {
			if l.promise(txn.HoldBeat + txn.HedgeAfter); !l.votes() {
				cancel()
			}
		}
	})
	listener := l.Replica.Listen(asker)
	defer listener.Close()
	l.awaitCompany(ctx, listener)
	if err := l.confirm(call); err != nil {
		return nil, err
	}
	return l.awaitNews(ctx, listener), nil
}

// awaitCompany has a crowd's holds ask for their read indexes at the same moments, so that one serves many.
func (l *liveRead) awaitCompany(ctx context.Context, listener *replica.Listener) {
	namedAt, named := listener.Named()
	if namedAt > l.asked.GetPosition() || l.shared.holds.crowd() == 0 {
		return
	}
	select {
	case <-time.After(time.Until(time.Now().Truncate(confirmEvery).Add(confirmEvery))):
	case <-named:
	case <-ctx.Done():
	}
}

// awaitNews looks after each commit that may matter. It gives nothing if a look fails, since the fresh read will say why.
func (l *liveRead) awaitNews(ctx context.Context, listener *replica.Listener) *liveAnswer {
	l.reader.readStale()                // so that a voter which doesn't lead is told of commits at once
	last := &liveAnswer{fleeting: true} // until a look has shown what the results depend on
	for seen := l.asked.GetPosition(); l.votes(); {
		crowded := l.awaitChange(ctx, last, seen)
		if ctx.Err() != nil {
			return nil
		}
		leave := l.awaitLook(ctx, listener, seen, crowded)
		position := l.Replica.State().Position
		a, err := l.look(ctx)
		switch leave(); {
		case errors.Is(err, failure.Overloaded):
			task.Sleep(ctx, timing.Progress)
		case err != nil:
			return nil
		case a.news:
			return a
		default:
			seen, last = position, a
		}
	}
	return nil
}

// awaitChange returns after a commit that may have changed an answer, and reports whether that may have woken a crowd.
func (l *liveRead) awaitChange(ctx context.Context, a *liveAnswer, seen uint64) (crowded bool) {
	if a.fleeting {
		_ = l.Replica.Advanced().Until(ctx, func() bool { return l.Replica.State().Position > seen || !l.votes() }) // the caller looks at ctx
		return false
	}
	changed, stop := l.Replica.NextChange(a.inputs, a.GetIndex())
	defer stop()
	select {
	case <-changed:
	case <-ctx.Done():
	}
	return !l.Replica.Unchanged(slices.DeleteFunc(slices.Clone(a.inputs), func(i replica.Input) bool { return i.Member != "" }), a.GetIndex())
}

// awaitLook returns once the holder has rested, and the crowd has let it through. A commit after seen that names its
// member spares it both, all but the rest that it would have if it were alone.
func (l *liveRead) awaitLook(ctx context.Context, listener *replica.Listener, seen uint64, crowded bool) (leave func()) {
	own, shared := l.shared.holds.restLeft(l.who)
	if crowded {
		shared = max(shared, l.shared.holds.spread())
	}
	if own > 0 {
		task.Sleep(ctx, own)
	}
	rested := time.After(shared - own)
	var gate chan<- struct{}
	for {
		namedAt, named := listener.Named()
		if namedAt > seen || ctx.Err() != nil {
			return func() {}
		}
		select {
		case <-rested:
			gate = l.looking
		case gate <- struct{}{}:
			return func() { <-l.looking }
		case <-named:
		case <-ctx.Done():
		}
	}
}

// look answers from this voter's replica alone.
func (l *liveRead) look(ctx context.Context) (a *liveAnswer, err error) {
	err = l.inSpareTurn(ctx, l.who.Device, func(ctx context.Context) error {
		r, err := l.reading(ctx)
		if err != nil {
			return err
		}
		defer r.Release()
		began := time.Now()
		a, err = l.answer(ctx, r)
		l.shared.holds.beginRest(l.who, time.Since(began))
		return err
	})
	return a, err
}
