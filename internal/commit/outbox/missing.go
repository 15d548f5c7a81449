package outbox

import (
	"context"
	"encoding/binary"
	"errors"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/disk/kv"
	"github.com/strandline/strandline/internal/network/wire"
)

// Nothing can list a write that only a lost disk held, but its ticket still gets a verdict. The leader is sent a
// cancellation: it answers with the verdict that it has, or else sees to it that no copy of the write ever runs.
// A disk may have gone back unnoticed, so every ticket of an earlier run that the outbox lacks is treated so.
// Nothing is stored here, or a write that had been dismissed would be listed again.

// awaitMissing returns the verdict of a write that the outbox lacks, or nil if the ticket names none.
func (o *Outbox) awaitMissing(ctx context.Context, t ticket) (*wire.QueuedWrite, error) {
	if o.isOfThisRun(t.ID) { // so it was dismissed, or never queued
		return nil, nil //nolint:nilnil // the caller words that
	}
	w := o.standIn(t)
	if w == nil {
		return o.lookUpBare(ctx, t)
	}
	o.addOrigin(w, w.GetTransaction()) // which may be any
	m := &wire.Submit{Incarnation: t.Incarnation, Ordered: w.GetOrdered(), Transactions: []*wire.Transaction{w.GetTransaction()}}
	if w.GetFormer() {
		m.JoinedAt = formerJoin
	}
	if w.GetOrdered() {
		// The leader passes over the earlier writes of the run that it hasn't seen, so those that are still here go first.
		earlier, err := o.awaitEarlier(ctx, t.ID)
		if err != nil {
			return nil, err
		}
		if earlier != nil && !earlier.GetFormer() { // a recovery may have lost them since, and then they must go first again
			w.Transaction.After = idOf(earlier).onWire()
		}
		m.Floor = t.Sequence
	}
	var err error
	w.Verdict, err = o.ask(ctx, m)
	if errors.Is(err, failure.Conflict) {
		o.Confirm()
		return nil, failure.New(failure.CatchingUp, "the writes before %s are being sent again, since the strand has lost them; try again soon", t.ID)
	}
	if why := w.GetVerdict().GetFailure(); why.Is(failure.UnknownOutcome) && w.GetTransaction().GetMemberUnknown() {
		return nil, why.Err()
	}
	return w, err
}

// lookUpBare finds only a verdict that the strand has already, since a bare ID may be mistyped or another device's.
func (o *Outbox) lookUpBare(ctx context.Context, t ticket) (*wire.QueuedWrite, error) {
	if t.tail != "" || o.MayHaveLost == nil || !o.MayHaveLost() {
		return nil, nil //nolint:nilnil // as above
	}
	verdict, err := o.lookUpID(ctx, t.ID)
	why := verdict.GetFailure()
	if errors.Is(err, failure.Conflict) || why.Is(failure.UnknownOutcome) || why.Is(failure.Removed) {
		return nil, nil //nolint:nilnil // as above
	}
	if why != nil && verdict.GetPosition() == 0 {
		why.Message += "; if it had an idempotency key, another attempt under that may have committed"
	}
	return &wire.QueuedWrite{Incarnation: t.Incarnation, Transaction: &wire.Transaction{Sequence: t.Sequence}, Verdict: verdict}, err
}

// lookUpID returns the verdict that the strand has for an id, or else fails with conflict: a transaction that follows itself
// is refused unless the leader has got that far.
func (o *Outbox) lookUpID(ctx context.Context, id ID) (*wire.Verdict, error) {
	tx := &wire.Transaction{Sequence: id.Sequence, Cancel: true, Cause: wire.Cause_CAUSE_DAMAGE, After: id.onWire()}
	return o.ask(ctx, &wire.Submit{Incarnation: id.Incarnation, Transactions: []*wire.Transaction{tx}})
}

func (o *Outbox) isOfThisRun(id ID) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.incarnations[id.Incarnation]
}

// awaitEarlier returns once the writes of an incarnation that come before id have their verdicts. It gives the last, or nil.
func (o *Outbox) awaitEarlier(ctx context.Context, id ID) (*wire.QueuedWrite, error) {
	last := ID{Incarnation: id.Incarnation}
	err := o.Disk.Scan(o.idIndex(last), o.idIndex(id), func(key, _ []byte) bool {
		last.Sequence = binary.BigEndian.Uint64(key[len(key)-8:])
		return true
	})
	if err != nil {
		return nil, err
	}
	_, w, err := o.awaitListed(ctx, ticket{ID: last})
	return w, err
}

// ask delivers one transaction that is not in the outbox, and returns its verdict.
func (o *Outbox) ask(ctx context.Context, m *wire.Submit) (*wire.Verdict, error) {
	if !o.MaySend() {
		return nil, failure.New(failure.NoQuorum, "the outbox lacks the write, and the strand can't be asked while this device is suspended or still joining")
	}
	if err := wait(ctx, o, o.mayAsk); err != nil {
		return nil, err
	}
	defer func() { o.mayAsk <- struct{}{} }()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	defer context.AfterFunc(o.ctx, func() { cancel(kv.ErrClosed) })()
	if o.Sending != nil {
		o.Sending()
	}
	answers, err := o.Courier.Deliver(ctx, m)
	answer := answers[0]
	if answer.Verdict == nil {
		return nil, err
	}
	if o.Committed != nil && answer.Verdict.GetFailure() == nil {
		o.Committed(answer)
	}
	return answer.Verdict, nil
}

// describeMissing leaves out when the write was queued, which went with its entry.
func (o *Outbox) describeMissing(w *wire.QueuedWrite) Write {
	write := o.show(w)
	write.QueuedAt = time.Time{}
	return write
}
