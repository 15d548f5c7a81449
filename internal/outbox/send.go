package outbox

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/courier"
	"github.com/strandline/strandline/internal/failure"
	"github.com/strandline/strandline/internal/task"
	"github.com/strandline/strandline/internal/timing"
	"github.com/strandline/strandline/internal/wire"
)

const (
	// One message carries this many writes or bytes, whichever comes first.
	writesPerMessage = 256
	bytesPerMessage  = 512 << 10

	// More than smallBacklog writes start with just one, so that a leader whom a crowd has come back to can put off the rest.
	smallBacklog = 8
)

// Kick tries again now, because the strand may have come within reach.
func (o *Outbox) Kick() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if len(o.waiting) > 0 || o.unconfirmed {
		o.sender.Kick()
	}
}

func (o *Outbox) send() {
	if !o.MaySend() {
		return
	}
	if hold := time.Until(o.Courier.Appointment()); hold > 0 {
		o.retry.Reset(hold)
		return
	}
	err := o.confirm()
	if err == nil {
		err = o.sendOldest()
	}
	if errors.Is(err, failure.Conflict) {
		err = o.sendLostAgain()
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.unreachable = errors.Is(err, failure.NoQuorum)
	if err != nil {
		o.failures++
		o.retry.Reset(max(task.Backoff(o.failures, timing.FirstRetry, timing.OutageRetry), failure.From(err).RetryAfter))
		o.Logger.Debug("queued writes stay queued", "reason", err)
		return
	}
	o.failures = 0
	if len(o.waiting) > 0 && o.held == 0 {
		o.sender.Kick()
	} else {
		o.underWay = false
	}
}

// sendOldest delivers a run of writes of one incarnation. The next run waits for it, which keeps them in order.
func (o *Outbox) sendOldest() error {
	ctx, recall := context.WithCancel(o.ctx)
	defer recall()
	ordinals, m, err := o.oldest(recall)
	if err != nil || len(ordinals) == 0 {
		return err
	}
	if o.Sending != nil {
		o.Sending()
	}
	// A write that a power cut could still erase must not commit unrecorded.
	if err := o.Disk.Sync(); err != nil {
		return err
	}
	answers, undelivered := o.Courier.Deliver(ctx, m)
	for _, answer := range answers {
		if o.Committed != nil && answer.Verdict != nil && answer.Verdict.GetFailure() == nil {
			o.Committed(answer.Index)
		}
	}
	if err := o.record(ordinals, answers); err != nil {
		return err
	}
	// The next message tells the leader to forget these verdicts, so they must be safe here first.
	if err := o.Disk.Sync(); err != nil {
		return err
	}
	for i, answer := range answers {
		if answer.Verdict != nil {
			o.Settled(ID{m.GetIncarnation(), m.GetTransactions()[i].GetSequence()}, answer)
			o.wake(ordinals[i])
		}
	}
	o.underWay = o.underWay || (m.GetBacklog() && undelivered == nil)
	o.changed.Broadcast()
	return undelivered
}

func (o *Outbox) oldest(recall context.CancelFunc) (ordinals []uint64, m *wire.Submit, err error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.held > 0 {
		return nil, nil, nil
	}
	o.recall, o.outdated = recall, false
	bytes, count, opening := 0, writesPerMessage, !o.underWay && len(o.waiting) > smallBacklog
	if opening {
		count = 1
	} else if time.Since(o.Courier.Appointment()) < timing.LoadMemory {
		// Each message becomes a burst in the feed, so they stay small for a while after being put off.
		count = smallBacklog
	}
	for _, ordinal := range o.waiting[:min(len(o.waiting), count)] {
		w, err := o.load(ordinal)
		if err != nil {
			return nil, nil, err
		}
		if m != nil && bytes+int(w.GetProgramBytes()) > bytesPerMessage {
			break
		}
		if err := o.loadParts(ordinal, w); err != nil {
			return nil, nil, err
		}
		tx := w.GetTransaction()
		if goesAsCancellation(w) {
			tx.Cancel, tx.Program = true, nil
		}
		if bytes += len(tx.GetProgram()); m == nil {
			m = &wire.Submit{Incarnation: w.GetIncarnation(), Ordered: w.GetOrdered(), Backlog: opening}
			if w.GetOrdered() {
				m.Floor = tx.GetSequence()
				if tx.After, err = o.committedBefore(ordinal); err != nil {
					return nil, nil, err
				}
			}
		} else if w.GetIncarnation() != m.GetIncarnation() || bytes > bytesPerMessage || skips(m, tx) {
			break
		}
		ordinals, m.Transactions = append(ordinals, ordinal), append(m.Transactions, tx)
	}
	return ordinals, m, nil
}

// skips reports a gap before a queued write, which only a damaged disk leaves.
func skips(m *wire.Submit, tx *wire.Transaction) bool {
	return m.GetOrdered() && tx.GetSequence() != m.GetFloor()+uint64(len(m.GetTransactions()))
}

func (o *Outbox) record(ordinals []uint64, answers []courier.Answer) error {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.outdated {
		clear(answers) // they may be the old history's, so the writes stay queued
		return nil
	}
	var settled []*wire.QueuedWrite
	var done []uint64
	for i, answer := range answers {
		if v := answer.Verdict; v != nil {
			w, err := o.load(ordinals[i])
			if err != nil {
				return err
			}
			setVerdict(w, v)
			settled, done = append(settled, w), append(done, ordinals[i])
		}
	}
	batch := o.Disk.NewBatch()
	for i, w := range settled {
		batch.Set(storeKey(o.Strand, byOrdinal, done[i]), wire.Marshal(w))
	}
	if err := batch.Commit(false); err != nil {
		return err
	}
	for i, w := range settled {
		if at, _ := slices.BinarySearch(o.committed, done[i]); isCommittedInOrder(w) {
			o.committed = slices.Insert(o.committed, at, done[i])
		}
	}
	left := slices.DeleteFunc(slices.Clone(ordinals), func(n uint64) bool { return slices.Contains(done, n) })
	o.waiting = o.waiting[len(done):]
	copy(o.waiting, left)
	return nil
}

// Retry says that a leader has been heard from. That cuts short the pause after a failure to reach one,
// but not the pause after a refusal.
func (o *Outbox) Retry() {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.unreachable && o.retry.Stop() {
		o.unreachable = false
		o.retry.Reset(timing.FirstRetry)
	}
}
