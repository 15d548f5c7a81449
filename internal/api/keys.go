package api

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"

	"github.com/strandline/strandline"
	"github.com/strandline/strandline/internal/api/hrana"
	"github.com/strandline/strandline/internal/engine"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/wire"
)

// A request may hold many transactions under one Idempotency-Key, and which of them run can differ in its repeat. So each
// BEGIN, write and script has a place, counted from the request's text alone, and a transaction names those that it spans.

// span is the places of a statement. It is empty, with last below first, for one that neither writes nor begins.
type span struct{ first, last uint32 }

// keyring gives the transactions of one request their keys. The zero value is for a request with none.
type keyring struct {
	key    string // the Idempotency-Key
	places uint32
	spans  map[*hrana.Stmt]span
	// ends holds the places that COMMIT, ROLLBACK or a close follows. A BEGIN there is of a transaction that only reads.
	ends map[uint32]bool
	// begins holds the places of BEGINs, and lastScript is the first place of the last script of several statements.
	begins     map[uint32]bool
	lastScript uint32
	// at is the span of the statement in progress.
	at span
	// skipped is the first of the places that have been skipped since the last transaction, or 0. The next one spans them too,
	// so that a repeat doesn't run what its first attempt decided against.
	skipped uint32
	// divisible says that it is a script, which may be run in parts if it is rejected as a whole.
	divisible bool
	// open is where the stream's transaction began and its number, if its key is of this request. Otherwise it is zero.
	open struct {
		first   uint32
		last    uint32 // 0 until it needs its key
		skipped uint32
		number  int
		earlier bool // its BEGIN came in an earlier request
	}
	// numbered counts the transactions so far, and committed those that did. twins counts the one-shot ones with the same statements.
	numbered  int
	committed uint32
	twins     map[uint64]uint32
	// astray says that the last number was another transaction's in an earlier attempt, or a withdrawal's.
	astray bool
	declines
}

// nextNumber numbers a transaction for a leader that knows of no parts, as the second release did. Once the numbers have
// gone astray, a later one may be free though its write has committed, so the rest keep to the one that is taken.
func (k *keyring) nextNumber() int {
	if !k.astray {
		k.numbered++
	}
	return k.numbered
}

// noteOutcome follows a one-shot transaction.
func (k *keyring) noteOutcome(err error) {
	if k.astray = k.astray || failure.IsKeyUsed(err) || failure.IsKeyWithdrawn(err); err == nil {
		k.committed++
	}
}

// newKeyring counts a request's places.
func (s *stream) newKeyring(key string, requests []hrana.Request) keyring {
	if key == "" {
		return keyring{}
	}
	k := keyring{key: key, spans: map[*hrana.Stmt]span{}, ends: map[uint32]bool{}, begins: map[uint32]bool{}, twins: map[uint64]uint32{}, at: span{first: 1}}
	if s.tx != nil { // its BEGIN came earlier
		k.places, k.at.last = 1, 1
	}
	stored := map[int32]string{}
	maps.Copy(stored, s.stored)
	place := func(q *hrana.Stmt, count func(sql string) uint32) {
		sql := q.SQL
		if q.HasID {
			sql = stored[q.ID]
		}
		k.spans[q] = span{k.places + 1, k.places + count(sql)}
		k.places = k.spans[q].last
		switch kind := engine.Classify(sql); {
		case k.places > k.spans[q].first:
			k.lastScript = k.spans[q].first
		case kind.IsBegin():
			k.begins[k.places] = true
		case kind == engine.Commit, kind == engine.Rollback:
			k.ends[k.places] = true
		}
	}
	for i := range requests {
		switch q := &requests[i]; q.Op {
		case hrana.Execute:
			place(&q.Stmt, placesOfStatement)
		case hrana.Sequence:
			place(&q.Stmt, placesOfScript)
		case hrana.Batch:
			for j := range q.Steps {
				place(&q.Steps[j].Stmt, placesOfStatement)
			}
		case hrana.StoreSQL:
			if _, taken := stored[q.Stmt.ID]; !taken {
				stored[q.Stmt.ID] = q.Stmt.SQL
			}
		case hrana.CloseSQL:
			delete(stored, q.Stmt.ID)
		case hrana.Close:
			k.ends[k.places] = true
		default:
		}
	}
	return k
}

func placesOfStatement(sql string) uint32 {
	if kind := engine.Classify(sql); kind.IsBegin() || kind == engine.Other && engine.Writes(sql) {
		return 1
	}
	return 0
}

// placesOfScript gives a script of several statements one more, in front, which holds its rejection as a whole.
func placesOfScript(script string) (places uint32) {
	texts, _ := engine.Split(script) // then none of it runs
	for _, text := range texts {
		places += placesOfStatement(text)
	}
	if places > 0 && len(texts) > 1 {
		places++
	}
	return places
}

// placeScript shares out the places of the script in progress among its steps.
func (k *keyring) placeScript(steps []hrana.Step) {
	if k.key == "" {
		return
	}
	last := k.at.last
	for i := len(steps) - 1; i >= 0; i-- {
		first := last + 1 - placesOfStatement(steps[i].Stmt.SQL)
		k.spans[&steps[i].Stmt], last = span{first, last}, first-1
	}
}

// keyFor returns the key of a transaction that spans some places. part holds what else the leader must know of it.
func (k *keyring) keyFor(places span, skipped uint32, number int, part *wire.KeyPart) string {
	toEnd := places.last >= k.places
	if places.first == 1 && toEnd && number == 1 && !part.GetDivisible() && !part.GetSkipped() || wire.CheckKey(k.key) != nil {
		return k.key
	}
	if part.First, part.Places, part.Committed = cmp.Or(skipped, places.first), k.places, k.committed; !toEnd {
		part.Last = max(places.last, places.first)
	}
	return wire.PartKey(k.key, number, part)
}

// oneShotKey returns the options of a one-shot transaction that spans the statement in progress.
func (k *keyring) oneShotKey(statements []strandline.Statement) []strandline.Option {
	if k.key == "" {
		return nil
	}
	part := &wire.KeyPart{Divisible: k.divisible}
	if k.at.first > 1 || k.at.last < k.places {
		var h maphash.Hash
		h.SetSeed(hashSeed)
		_, _ = fmt.Fprintf(&h, "%#v", statements) // never fails
		part.Twins = k.twins[h.Sum64()]
		k.twins[h.Sum64()]++
	}
	if k.divisible { // its first place must be its own
		k.skipped = 0
	}
	key := k.keyFor(k.at, k.skipped, k.nextNumber(), part)
	k.skipped = 0
	return []strandline.Option{strandline.Key(key)}
}

// reach notes that the statements from one to another are about to run, or to be skipped.
func (s *stream) reach(from, to *hrana.Stmt) {
	if s.key == "" {
		return
	}
	s.at = span{s.spans[from].first, s.spans[to].last}
	// A transaction with no write before its end can't have committed in any attempt, so it needs no key.
	if s.tx != nil && s.open.first != 0 && (s.at.last > s.open.first || s.open.earlier) {
		s.extendKey(s.at.last)
	}
}

func (s *stream) extendKey(last uint32) {
	s.skipped, s.open.last = 0, last
	s.tx.SetKey(s.keyFor(span{s.open.first, last}, s.open.skipped, s.open.number, new(wire.KeyPart)))
}

// keyTransaction gives the open transaction the first Idempotency-Key that any of its requests carries.
func (s *stream) keyTransaction(begunEarlier bool) {
	s.open.first, s.open.last = 0, 0
	if s.tx == nil || s.keyed || s.key == "" {
		return
	}
	s.open.first, s.open.number, s.keyed, s.open.earlier = s.at.first, s.nextNumber(), true, begunEarlier
	s.skipped = cmp.Or(s.skipped, s.at.first) // until it turns out to need its key
	s.open.skipped = s.skipped
	if begunEarlier || !s.ends[s.at.last] {
		s.extendKey(s.at.last)
	}
}

// keyRemainder lets a transaction that outlasts its request span the rest of that.
func (s *stream) keyRemainder() {
	if s.tx != nil && s.open.first != 0 {
		s.inherited, s.unclosed = append(s.inherited, s.unclosed...), nil // it commits in a later request
		s.extendKey(s.places)
	}
}

// checkSkipped asks after the writes that a batch is about to skip, from steps[first] on, outside any transaction. Their
// condition may fail just because they committed in an earlier attempt, and the client would then take them for undone.
// It returns the last step that it has dealt with.
//
// A step that is skipped for another's passing failure has not been decided against, so a repeat may run it. undecided marks those.
func (s *stream) checkSkipped(ctx context.Context, steps []hrana.Step, first int, outcomes []hrana.Outcome, undecided []bool) (last int) {
	s.reach(&steps[first].Stmt, &steps[first].Stmt) // an open transaction then asks as it ends
	if s.key == "" {
		return first
	}
	isOpen := func(step int) bool { return step < first && (undecided[step] || isPassing(outcomes[step].Err)) }
	if undecided[first] = steps[first].If.RestsOn(isOpen); undecided[first] || !s.autocommit() {
		return first
	}
	last = first
	for last+1 < len(steps) && !steps[last+1].If.Holds(outcomes[:last+1], true) && !steps[last+1].If.RestsOn(isOpen) {
		last++
	}
	s.reach(&steps[first].Stmt, &steps[last].Stmt)
	if s.at.last < s.at.first {
		return last
	}
	s.skipped = cmp.Or(s.skipped, s.at.first)
	if err := s.declineSkipped(ctx); !errors.Is(err, failure.Rejected) { // as it also is if the key was withdrawn
		outcomes[first].Err = hrana.ErrorFrom(explainEnd(ctx, err))
	}
	return last
}

// skipping stands in for writes that were skipped. Keys remember it by its text.
var skipping = []strandline.Statement{bare("SELECT require(0, 'skipped')")}

// mayGoUnspanned reports whether a request may commit something, and yet have no transaction span the places in progress.
// A script spans only its own, and a transaction that only reads or rolls back leaves no record.
func (k *keyring) mayGoUnspanned() bool {
	return k.lastScript > k.at.last || k.committed > 0 && (k.at.last >= k.places || k.begins[k.at.last+1])
}

// declineSkipped is rejected unless the places in progress have another outcome. If no later transaction is sure to
// span them, the rejection is made their own.
func (s *stream) declineSkipped(ctx context.Context) (err error) {
	if s.mayGoUnspanned() {
		_, err = s.strand.Batch(ctx, skipping, s.oneShotKey(skipping)...)
		return err
	}
	question := strandline.Key(s.keyFor(s.at, 0, s.numbered+1, &wire.KeyPart{Skipped: true}))
	_, err = s.strand.Update(ctx, func(*strandline.Tx) error { return failure.Rejected }, question, strandline.Remote()) // which waits for no replica
	return err
}

// isPassing reports whether a step failed in a way that leaves its own outcome open, and so that of the steps which depend on it.
func isPassing(e *hrana.Error) bool {
	if e == nil {
		return false
	}
	err := e.Failure()
	passing := []failure.Code{failure.NoQuorum, failure.Overloaded, failure.UnknownOutcome, failure.CatchingUp, failure.DiskFull}
	return failure.BeginAgain(err) || slices.Contains(passing, failure.From(err).Code)
}
