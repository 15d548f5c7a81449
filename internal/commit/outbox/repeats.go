package outbox

import (
	"context"
	"sync"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/network/wire"
)

// A doubt that is rejected leaves its key free, so a repeat may commit afterwards. A key has one outcome, so the doubt then shows that.

// repeats follows the doubts whose keys may still be free. Its zero value is ready, and it is safe for concurrent use.
type repeats struct {
	mu    sync.Mutex
	byKey map[string]map[ID]*attempt
}

type attempt struct {
	digest uint64
	// outcome is nil until a repeat has committed.
	outcome *wire.Verdict
}

// mayBeRepeated reports whether an entry is a doubt that has not found an outcome under its key.
func mayBeRepeated(w *wire.QueuedWrite) bool {
	return isKeyedDoubt(w) && (awaitsVerdict(w) || stageOf(w) == keyFree)
}

func (r *repeats) follow(w *wire.QueuedWrite) {
	if !mayBeRepeated(w) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	key := w.GetTransaction().GetKey()
	if r.byKey == nil {
		r.byKey = map[string]map[ID]*attempt{}
	}
	if r.byKey[key] == nil {
		r.byKey[key] = map[ID]*attempt{}
	}
	if r.byKey[key][idOf(w)] == nil {
		r.byKey[key][idOf(w)] = &attempt{digest: w.GetTransaction().GetDigest()}
	}
}

func (r *repeats) forget(w *wire.QueuedWrite) {
	r.mu.Lock()
	defer r.mu.Unlock()
	key := w.GetTransaction().GetKey()
	if delete(r.byKey[key], idOf(w)); len(r.byKey[key]) == 0 {
		delete(r.byKey, key)
	}
}

// forgetOutcomes drops those of a history that is being left. Each doubt then finds its key's on the next.
func (r *repeats) forgetOutcomes() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, attempts := range r.byKey {
		for _, a := range attempts {
			a.outcome = nil
		}
	}
}

// noteCommit returns the doubts to which a transaction's commit, or the one that has spent its key, gives an outcome.
func (r *repeats) noteCommit(tx *wire.Transaction, v *wire.Verdict) (doubts []ID) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for id, a := range r.byKey[tx.GetKey()] {
		a.outcome = &wire.Verdict{Position: v.GetPosition(), OfKey: true, FailedPart: v.GetFailedPart(), UndoneBy: v.GetUndoneBy(), MaybeUndone: v.GetMaybeUndone()}
		if v.GetFailure() != nil {
			a.outcome = &wire.Verdict{Failure: v.GetFailure(), UndoneBy: v.GetUndoneBy(), MaybeUndone: v.GetMaybeUndone()}
		} else if a.digest != cancellationOf(&wire.QueuedWrite{Transaction: tx}).GetDigest() {
			a.outcome = &wire.Verdict{Failure: wire.FailureOf(failure.KeyUsed(true, v.GetPosition()))}
		}
		doubts = append(doubts, id)
	}
	return doubts
}

func (r *repeats) outcomeOf(w *wire.QueuedWrite) *wire.Verdict {
	r.mu.Lock()
	defer r.mu.Unlock()
	if a := r.byKey[w.GetTransaction().GetKey()][idOf(w)]; a != nil {
		return a.outcome
	}
	return nil
}

// amend gives an entry that has its own verdict that of a repeat, if one has committed. The caller holds o.writing.
func (o *Outbox) amend(w *wire.QueuedWrite) {
	if outcome := o.repeats.outcomeOf(w); outcome != nil && stageOf(w) == keyFree {
		advance(w, event{cause: repeated, verdict: outcome})
	}
	if o.repeats.follow(w); !mayBeRepeated(w) {
		o.repeats.forget(w)
	}
}

// lookForRepeat amends a doubt that was rejected before the call, if another of the member's devices has committed its repeat.
// With no answer it stays as it is, since its reason speaks only of its own attempt.
func (o *Outbox) lookForRepeat(ctx context.Context, t ticket) {
	_, w, err := o.withID(t.ID)
	if err != nil || !t.names(w) || stageOf(w) != keyFree {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, moment)
	defer cancel()
	tx := cancellationOf(w)
	o.addOrigin(w, tx)
	verdict, _ := o.ask(ctx, &wire.Submit{Incarnation: t.Incarnation, Transactions: []*wire.Transaction{tx}})
	o.NoteVerdict(ctx, tx, verdict)
}

// NoteVerdict is told of each of the device's transactions before its caller is. The verdict may be nil.
func (o *Outbox) NoteVerdict(ctx context.Context, tx *wire.Transaction, v *wire.Verdict) {
	o.HeardOfForgetting(v.GetForgetting())
	o.NoteTime()                                                                          // a write may be queued when that is no longer known
	isWithdrawal := len(tx.GetProgram()) == 0 && tx.GetOp() == nil && tx.GetDigest() == 0 // which doesn't learn what has committed
	tellsOfCommit := v != nil && v.GetFailure() == nil || v.GetFailure().Why() == wire.Reason_REASON_KEY_COMMITTED
	if !tellsOfCommit || tx.GetKey() == "" || isWithdrawal {
		return
	}
	for _, id := range o.repeats.noteCommit(tx, v) {
		err := o.change(ctx, func(begin func() error) error {
			ordinal, w, err := o.withID(id)
			if w == nil || err != nil || awaitsVerdict(w) { // then it is amended as its own verdict is recorded
				return err
			}
			if err := begin(); err != nil {
				return err
			}
			o.amend(w)
			batch := o.Disk.NewBatch()
			o.put(batch, ordinal, w)
			return batch.Commit(false)
		})
		if err != nil { // its reason speaks only of its own attempt, and so stays true
			o.Logger.Warn("the outbox could not record that the repeat of a transaction has committed", "id", id, "error", err)
		}
	}
}
