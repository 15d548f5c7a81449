package check

import (
	"fmt"
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

// write gathers all that is known of one transfer.
type write struct {
	attempts []*Op // Pay and Queue, by start
	verdicts []*Op // Settle, for any attempt's ticket
	seq      int64 // its place in the ledger, or 0
}

func (w *write) first() *Op { return w.attempts[0] }

func (w *write) evidence() []*Op { return slices.Concat(w.attempts, w.verdicts) }

// acknowledgements returns the replies that said that it committed.
func (w *write) acknowledgements() (acks []*Op) {
	for _, op := range w.evidence() {
		if op.succeeded() && op.Kind != Queue {
			acks = append(acks, op)
		}
	}
	return acks
}

// verdictsOf returns what the outbox said of one attempt.
func (w *write) verdictsOf(attempt *Op) (verdicts []*Op) {
	for _, v := range w.verdicts {
		if v.Ticket == attempt.Ticket {
			verdicts = append(verdicts, v)
		}
	}
	return verdicts
}

// earliestUnrefused returns the first attempt that may have committed, or nil if all were refused.
func (w *write) earliestUnrefused() *Op {
	for _, op := range w.attempts {
		refusedLater := slices.ContainsFunc(w.verdictsOf(op), func(v *Op) bool { return !v.succeeded() })
		if (op.succeeded() || op.undecided()) && !refusedLater {
			return op
		}
	}
	return nil
}

func (c *checker) gatherWrites() {
	c.byID, c.byTicket = map[int64]*write{}, map[string]*write{}
	for _, op := range c.ops {
		if op.Kind != Pay && op.Kind != Queue {
			continue
		}
		w := c.byID[op.Transfer.ID]
		if w == nil {
			w = &write{}
			c.byID[op.Transfer.ID] = w
			c.writes = append(c.writes, w)
		}
		w.attempts = append(w.attempts, op)
		if op.Ticket == "" {
			continue
		}
		if other := c.byTicket[op.Ticket]; other != nil && other != w {
			c.expect(false, Settled, "two writes were given one id", other.first(), op)
		}
		c.byTicket[op.Ticket] = w
	}
	for _, op := range c.ops {
		// A verdict with an unknown ticket belongs to a request whose reply was lost.
		if w := c.byTicket[op.Ticket]; op.Kind == Settle && w != nil {
			w.verdicts = append(w.verdicts, op)
		}
	}
}

// replayLedger computes every state that the strand went through, and places each write.
func (c *checker) replayLedger() {
	c.states = append(make([]model, 0, len(c.record.Audit.Ledger)+1), opening())
	for _, row := range c.record.Audit.Ledger {
		before, w := c.states[len(c.states)-1], c.byID[row.Transfer.ID]
		if w == nil || w.first().Transfer != row.Transfer || row.Seq != before.seq+1 {
			c.expect(false, RefusalFinal, fmt.Sprintf("row %d of the ledger is nothing that was asked for: %+v", before.seq+1, row))
			c.states = append(c.states, before.after(Transfer{}))
			continue
		}
		after := before.after(row.Transfer)
		c.states = append(c.states, after)
		c.expect(after.balances[row.Transfer.Payer] >= 0, NoOverspend, "the payer had already spent this credit", w.first())
		c.expect(row.Device == w.first().Device, Serializable, "a transfer ran as another device", w.first())
		if c.expect(w.seq == 0, AtMostOnce, "a transfer is in the ledger twice", w.evidence()...) {
			w.seq = row.Seq
		}
	}
}

// checkWrites compares what each writer was told with the ledger.
func (c *checker) checkWrites() {
	for _, w := range c.writes {
		if len(w.acknowledgements()) > 0 {
			c.expect(w.seq > 0, Durable, "an acknowledged commit is not in the ledger", w.evidence()...)
		}
		// A rejection is a verdict, so it binds every attempt with the same key.
		rejected := slices.ContainsFunc(w.evidence(), func(op *Op) bool { return op.Code == failure.Rejected })
		if rejected || w.earliestUnrefused() == nil {
			c.expect(w.seq == 0, RefusalFinal, "a refused write is in the ledger", w.evidence()...)
		}
		if w.first().Trespass {
			c.expect(w.seq == 0 && len(w.acknowledgements()) == 0, Capability, "a write committed without the capability for it", w.evidence()...)
		}
		c.checkResults(w)
		if saw := w.first().Saw; w.seq > 0 && len(saw) > 0 {
			c.expect(c.states[w.seq-1].shows(saw), Serializable, "a transaction committed though what it saw had changed", w.first())
		}
	}
}

// checkResults judges what came back with a commit, however often it was sent.
func (c *checker) checkResults(w *write) {
	for _, ack := range w.acknowledgements() {
		if ack.State != (State{}) && w.seq > 0 {
			c.expect(c.states[w.seq].state() == ack.State, Serializable, "a commit's results are not those of its place in the order", ack)
		}
	}
}

func (c *checker) checkOutboxes() {
	var queued []*Op
	for _, w := range c.writes {
		for _, op := range w.attempts {
			accepted := op.Kind == Queue && op.succeeded()
			if accepted || op.inDoubt() {
				c.checkSettled(op, w.verdictsOf(op))
			}
			if accepted && w.seq > 0 && op == w.first() {
				queued = append(queued, op)
			}
		}
	}
	slices.SortStableFunc(queued, byStart)
	c.checkRevived(queued)
	seq := func(op *Op) int64 { return c.byID[op.Transfer.ID].seq }
	latest := highest{}
	sweep(queued, opSpan, func(op *Op) {
		if before := latest[op.Node]; before != nil && !c.suffered(op.Node, before.Start, op.End, DiskLost) {
			c.expect(seq(before) < seq(op), OutboxOrder, "a queued write overtook an earlier one", before, op)
		}
	}, func(op *Op) {
		c.raise(latest, op, func(a, b *Op) bool { return seq(a) < seq(b) }, DiskLost)
	})
}

func (c *checker) checkSettled(op *Op, verdicts []*Op) {
	if len(verdicts) == 0 {
		// An outbox lives on one disk, and goes with it.
		lost := op.Ticket != "" && c.suffered(op.Node, op.Start, Forever, DiskLost) && !c.outlived(op)
		c.expect(lost, Settled, "a write never got a verdict", op)
		return
	}
	first := verdicts[0]
	for _, v := range verdicts {
		if c.repeatExplains(op, first, v) {
			first = v
		}
		overtaken := c.repeatExplains(op, v, first) && v.Start <= first.End
		c.expect(v.succeeded() == first.succeeded() || overtaken, Settled, "a verdict changed", op, first, v)
		c.expect(v.succeeded() || v.Message != "", Settled, "a rejection has no reason", op, v)
		c.expect(v.Code != failure.Conflict || len(op.Saw) > 0, Settled, "a write that read nothing had a conflict", op, v)
		passing := op.Kind == Queue && slices.Contains(passingFailures, v.Code)
		c.expect(!passing, Settled, "a passing failure rejected a queued write", op, v)
		if v.isPassedOver() {
			c.checkPassedOver(op, v)
		}
	}
}

var passingFailures = []failure.Code{
	failure.NoQuorum, failure.UnknownOutcome, failure.Overloaded, failure.CatchingUp, failure.DiskFull, failure.Internal, failure.Frozen,
}

// outlived reports whether an outbox that accepted op was seen empty afterwards, with its disk unharmed.
// A later loss of that disk then excuses nothing.
func (c *checker) outlived(op *Op) bool {
	from, _ := slices.BinarySearchFunc(c.ops, op.End+time.Nanosecond, startsAt)
	for _, later := range c.ops[from:] {
		if later.Kind == Drained && later.Node == op.Node {
			return !c.suffered(op.Node, op.Start, later.End, DiskLost)
		}
	}
	return false
}

// checkForecasts relies on their transfers moving nothing, so that none can fail for want of credit.
func (c *checker) checkForecasts() {
	for _, op := range c.ops {
		if w := c.byID[op.Transfer.ID]; op.Kind == Forecast && op.succeeded() {
			mayLack := w.seq == 0 || op.LacksOwnWrites || c.suffered(op.Node, w.first().Start, op.End, DiskLost)
			c.expect(op.Count == 1 || op.Count == 0 && mayLack, Forecasts, "a read with queued writes didn't show one of them exactly once", w.first(), op)
		}
	}
}

// repeatExplains reports whether a doubt's rejection left its key free, and another attempt may then have committed.
func (c *checker) repeatExplains(doubt, rejection, commit *Op) bool {
	if doubt.Kind == Queue || rejection.Code != failure.NoQuorum || !commit.succeeded() {
		return false
	}
	repeat := c.byID[doubt.Transfer.ID].earliestUnrefused()
	return repeat != nil && repeat.Start <= commit.End
}
