package outbox

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/commit/courier"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

const (
	// One message carries this many writes or bytes, whichever comes first.
	writesPerMessage = 256
	bytesPerMessage  = 512 << 10
	// bytesIfRemoved is well within what the courier carries for a removed device. bytesPerWrite is more than a write adds to its program and key.
	bytesIfRemoved, bytesPerWrite = courier.MaxIfRemoved / 2, 128

	// More than smallBacklog writes start with just one, so that a leader whom a crowd has come back to can put off the rest.
	smallBacklog = 8

	// refusalsToTell is how many failures in a row come before one that is worth a warning.
	refusalsToTell = 2
)

// Kick tries again now, because the strand may have come within reach.
func (o *Outbox) Kick() {
	if o.NoteTime(); o.Waiting() > 0 || o.unconfirmed.Load() {
		o.sender.Kick()
	}
}

func (o *Outbox) send() {
	o.saveHeard()
	o.saveUndoings()
	if err := o.recordLateDoubts(); err != nil && o.ctx.Err() == nil {
		o.retry.Reset(timing.BackgroundRetry)
		return
	}
	if !o.MaySend() {
		return
	}
	if hold := time.Until(o.Courier.Appointment()); hold > 0 {
		o.retry.Reset(hold)
		return
	}
	err := o.sendOldest(&o.doubts) // they have no order, so no queued write that is held up may keep them waiting
	var queuedErr error
	if !courier.Unreached(err) {
		queuedErr = o.sendQueued()
		err = cmp.Or(queuedErr, err)
	}
	if err == nil {
		o.NoteTime()
	}
	o.writing.Lock()
	defer o.writing.Unlock()
	o.unreachable.Store(courier.Unreached(err))
	refused := errors.Is(queuedErr, failure.Overloaded) || errors.Is(queuedErr, failure.DiskFull) || errors.Is(queuedErr, failure.UpgradeRequired)
	if o.failures >= refusalsToTell && refused {
		o.refusal.Store(&queuedErr)
	} else {
		o.refusal.Store(nil)
	}
	if err != nil {
		o.failures++
		o.retry.Reset(max(task.Backoff(o.failures, timing.FirstRetry, o.longestPause()), failure.From(err).RetryAfter))
		o.Logger.Debug("queued writes stay queued", "reason", err)
		return
	}
	o.failures = 0
	if o.unsettled.Load() > 0 && o.held == 0 {
		o.sender.Kick()
	} else {
		o.underWay = false
	}
}

// longestPause keeps earlier failures from making a Drain wait idle. It grows again, since a refusal may cost the leader a whole run.
func (o *Outbox) longestPause() time.Duration {
	if began := o.drainBegan.Load(); began != nil {
		return min(max(time.Since(*began), timing.AwaitedRetry), timing.OutageRetry)
	}
	return timing.OutageRetry
}

// Refusal returns why the oldest queued write keeps being refused for want of room, time or an upgrade, if it does.
func (o *Outbox) Refusal() error {
	if cause := o.refusal.Load(); cause != nil && o.Waiting() > 0 {
		return *cause
	}
	return nil
}

func (o *Outbox) sendQueued() error {
	err := o.confirm()
	if err == nil {
		err = o.sendOldest(&o.waiting)
	}
	if o.outlive(err) {
		return nil
	}
	if errors.Is(err, failure.Conflict) {
		err = o.sendLostAgain()
	}
	return err
}

// sendOldest delivers a run of a line's writes, of one incarnation. The next run waits for it, which keeps them in order.
func (o *Outbox) sendOldest(line *[]uint64) error {
	ctx, recall := context.WithCancel(o.ctx)
	defer recall()
	ordinals, m, err := o.oldest(line, recall)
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
	removed := o.Removed != nil && o.Removed()
	answers, undelivered := o.Courier.Deliver(ctx, m)
	if removed && errors.Is(undelivered, failure.Forbidden) {
		// The strand has never known this device, as after a join that failed, so it has none of its writes.
		for i := range answers {
			answers[i].Verdict = cmp.Or(answers[i].Verdict, strangersVerdict(m.GetTransactions()[i], undelivered))
		}
		undelivered = nil
	}
	for _, answer := range answers {
		if o.Committed != nil && answer.Verdict != nil && answer.Verdict.GetFailure() == nil {
			o.Committed(answer)
		}
	}
	if slices.ContainsFunc(answers, func(a courier.Answer) bool { return a.Verdict != nil }) {
		if err := o.Disk.AwaitRoom(o.ctx); err != nil { // the leader keeps the verdicts until it hears that they are safe
			return err
		}
	}
	for i, answer := range answers {
		o.NoteVerdict(o.ctx, m.GetTransactions()[i], answer.Verdict)
	}
	if err := o.record(line, ordinals, m, answers); err != nil {
		return err
	}
	// The next message tells the leader to forget these verdicts, so they must be safe here first.
	if err := o.Disk.Sync(); err != nil {
		return err
	}
	for i, answer := range answers {
		if answer.Verdict == nil {
			continue
		}
		if m.GetJoinedAt() == 0 {
			o.Settled(ID{m.GetIncarnation(), m.GetTransactions()[i].GetSequence()}, answer)
		}
		o.wake(ordinals[i])
	}
	o.underWay = o.underWay || (m.GetBacklog() && undelivered == nil)
	o.changed.Broadcast()
	return undelivered
}

// formerJoin is the position at which a former membership is said to have begun. Any later one began after it.
const formerJoin = 1

func (o *Outbox) oldest(line *[]uint64, recall context.CancelFunc) (ordinals []uint64, m *wire.Submit, err error) {
	removed, limit := o.Removed != nil && o.Removed(), bytesPerMessage
	if removed {
		limit = bytesIfRemoved
	}
	o.writing.Lock()
	defer o.writing.Unlock()
	if o.held > 0 {
		return nil, nil, nil
	}
	o.recall, o.outdated = recall, false
	bytes, count, opening := 0, writesPerMessage, !o.underWay && len(*line) > smallBacklog
	if opening {
		count = 1
	}
	for _, ordinal := range (*line)[:min(len(*line), count)] {
		w, err := o.load(ordinal)
		if err != nil {
			return nil, nil, err
		}
		if m != nil && bytes+int(w.GetProgramBytes()) > bytesPerMessage {
			break
		}
		tx, err := o.outgoing(ordinal, w, removed)
		if err != nil {
			return nil, nil, err
		}
		o.addOrigin(w, tx)
		if bytes += len(tx.GetProgram()) + len(tx.GetKey()) + bytesPerWrite; m == nil {
			m = &wire.Submit{Incarnation: w.GetIncarnation(), Ordered: w.GetOrdered(), Backlog: opening}
			if w.GetFormer() {
				m.JoinedAt = formerJoin
			}
			if w.GetOrdered() {
				m.Floor = tx.GetSequence()
				if tx.After, err = o.committedBefore(ordinal); err != nil {
					return nil, nil, err
				}
			}
		} else if bytes > limit || !follows(m, w) {
			break
		}
		ordinals, m.Transactions = append(ordinals, ordinal), append(m.Transactions, tx)
	}
	if m.GetOrdered() && slices.ContainsFunc(m.GetTransactions(), func(tx *wire.Transaction) bool { return !tx.GetCancel() }) {
		m.Followed = slices.ContainsFunc((*line)[len(ordinals):], o.isToRun)
	}
	return ordinals, m, nil
}

// isToRun is false too of an entry that can't be read, whose turn will report that.
func (o *Outbox) isToRun(ordinal uint64) bool {
	w, err := o.load(ordinal)
	return err == nil && !goesAsCancellation(w)
}

// follows reports whether an entry can go next in a message. Only a damaged disk leaves a gap before a queued write.
func follows(m *wire.Submit, w *wire.QueuedWrite) bool {
	return w.GetIncarnation() == m.GetIncarnation() && w.GetOrdered() == m.GetOrdered() && w.GetFormer() == (m.GetJoinedAt() != 0) &&
		(!m.GetOrdered() || w.GetTransaction().GetSequence() == m.GetFloor()+uint64(len(m.GetTransactions())))
}

// outgoing returns what is sent for an entry. A removed device's write can't run, so its program needn't travel.
func (o *Outbox) outgoing(ordinal uint64, w *wire.QueuedWrite, removed bool) (*wire.Transaction, error) {
	if !goesAsCancellation(w) && (removed || w.GetFormer()) {
		advance(w, event{cause: stopped, why: wire.Cause_CAUSE_REMOVAL})
	}
	if !goesAsCancellation(w) {
		w.Transaction.UnknownFrom, w.Transaction.OwnRun = o.unknownFrom(w), w.GetIncarnation() == o.last.Incarnation
		if err := o.loadParts(ordinal, w); err != nil || !goesAsCancellation(w) {
			return w.GetTransaction(), err
		}
	}
	c := cancellationOf(w)
	isOldDoubt := !w.GetOrdered() && w.GetTicketTail() == "" // an earlier release stored it, and didn't say
	c.OfRequest = c.GetOfRequest() || isOldDoubt
	return c, nil
}

// cancellationOf returns what settles an entry's transaction without running it. It carries the transaction's key and
// digest, so that the leader can tell whether the same has committed under another id.
func cancellationOf(w *wire.QueuedWrite) *wire.Transaction {
	tx := w.GetTransaction()
	c := &wire.Transaction{Sequence: tx.GetSequence(), Cancel: true, Cause: tx.GetCause(), Key: tx.GetKey(), Member: tx.GetMember()}
	switch {
	case tx.GetKey() == "":
	case tx.GetDigest() != 0:
		c.Digest, c.OfRequest = tx.GetDigest(), tx.GetOfRequest()
	case w.GetProgramBytes() > 0:
		c.Digest = protocol.KeyDigestOf(w.GetProgramHash(), nil)
	default:
		var r programs.Reader
		c.Digest = protocol.KeyDigest(tx)
		c.OfRequest = r.Open(tx.GetProgram()) == nil && r.Mode == programs.ModeRequest
	}
	return c
}

func (o *Outbox) record(line *[]uint64, ordinals []uint64, sent *wire.Submit, answers []courier.Answer) error {
	o.writing.Lock()
	defer o.writing.Unlock()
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
			// Damage to its parts shows only as they are read, and a recheck doesn't read them.
			if v.GetFailure() != nil && sent.GetTransactions()[i].GetCause() == wire.Cause_CAUSE_DAMAGE {
				advance(w, event{cause: stopped, why: wire.Cause_CAUSE_DAMAGE})
			}
			advance(w, event{cause: answered, verdict: v})
			o.amend(w)
			settled, done = append(settled, w), append(done, ordinals[i])
		}
	}
	batch := o.Disk.NewBatch()
	for i, w := range settled {
		batch.Set(storeKey(o.Strand, byOrdinal, done[i]), wire.Marshal(w))
		if line == &o.waiting {
			o.keepLatestCommit(batch, w)
		}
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
	*line = (*line)[len(done):]
	copy(*line, left)
	o.unsettled.Add(-int64(len(done)))
	return nil
}

// Retry says that a leader has been heard from. That cuts short the pause after a failure to reach one,
// but not the pause after a refusal.
func (o *Outbox) Retry() {
	if o.unreachable.Load() && o.retry.Stop() {
		o.unreachable.Store(false)
		o.retry.Reset(timing.FirstRetry)
	}
}
