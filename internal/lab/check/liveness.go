package check

import (
	"slices"
	"strings"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

const (
	// RefusalLimit is how long a node without a majority may take to say so.
	RefusalLimit = 5 * time.Second
	// doubtPeriod is how long after losing its majority a node may still send a write, and so not know its outcome.
	doubtPeriod = 2 * time.Second
	// ResumeLimit is how long a node may go on failing once its disk works again.
	ResumeLimit = 5 * time.Second
)

// checkOutages judges the requests that a node got while it certainly had no majority, or certainly had one.
func (c *checker) checkOutages() {
	for _, f := range c.record.Faults {
		if f.Effect != NoMajority && f.Effect != CutOff && f.Effect != Calm {
			continue
		}
		from, _ := slices.BinarySearchFunc(c.ops, f.Start, startsAt)
		to, _ := slices.BinarySearchFunc(c.ops, f.End, startsAt)
		for _, op := range c.ops[from:to] {
			if op.Node == f.Node && f.Effect == Calm {
				c.checkDuringCalm(op, f)
			} else if op.Node == f.Node {
				c.checkDuringOutage(op, f)
			}
		}
	}
}

// checkDuringCalm allows an unknown outcome, which a caller's own deadline can cause, unless it took long.
func (c *checker) checkDuringCalm(op *Op, calm Fault) {
	if op.End < calm.End && op.Kind != Settle {
		gaveUp := op.Code == failure.UnknownOutcome && op.End-op.Start > doubtPeriod
		c.expect(!gaveUp && op.Code != failure.NoQuorum && op.Code != failure.CatchingUp, Converges, "a request failed while nothing was wrong", op)
	}
}

func (c *checker) checkDuringOutage(op *Op, outage Fault) {
	timed := outage.Effect == NoMajority
	switch {
	case op.Kind == Read && op.Level == Stale, op.Kind == Queue:
		if timed && (op.End < outage.End || op.Start+RefusalLimit < outage.End) {
			prompt := op.succeeded() && op.End-op.Start <= RefusalLimit
			c.expect(prompt, StaleWorks, "a request that needs no majority failed or waited for one", op)
		}
	case op.Kind == Pay, op.Kind == Decline, op.Kind == Read, op.Kind == Look && op.Level.current():
		if op.End < outage.End && !c.repeats(op) {
			c.expect(!op.succeeded(), NoQuorum, "a request succeeded without a majority", op)
		}
		if timed && op.Start > outage.Start+doubtPeriod && op.Start+RefusalLimit < outage.End && op.Code != NotSent && !c.repeats(op) {
			c.expect(op.Code == failure.NoQuorum || op.Code == GaveUp || op.Trespass && op.Code == failure.Forbidden, NoQuorum, "a request without a majority was not refused as no_quorum", op)
			c.expect(op.End-op.Start <= RefusalLimit, NoQuorum, "a refusal for want of a majority was late", op)
		}
	}
}

// repeats reports whether op sends a keyed write again. Its answer may be the first attempt's, whatever the network does.
func (c *checker) repeats(op *Op) bool { return c.firstAttempt(op) != op }

func (c *checker) firstAttempt(op *Op) *Op {
	if op.Kind != Pay {
		return op
	}
	return c.byID[op.Transfer.ID].first()
}

// trespasses reports whether op is a trespass, or the verdict on one. If a trespass got no reply, its ticket isn't known.
func (c *checker) trespasses(op *Op) bool {
	if op.Kind != Settle {
		return op.Trespass
	}
	if w := c.byTicket[op.Ticket]; w != nil {
		return w.first().Trespass
	}
	return slices.ContainsFunc(c.ops, func(o *Op) bool {
		return o.Trespass && o.Device == op.Device && o.Start < op.End && (o.Code == NoReply || o.Code == TimedOut)
	})
}

// closedByDrop reports whether a call was ended by its node dropping its replica.
func (c *checker) closedByDrop(op *Op) bool {
	return strings.Contains(op.Message, "closed") && c.suffered(op.Node, op.Start, op.End, NoCopy)
}

// deletedOnDismissal reports whether a request failed because its host had been removed, and was deleting the strand or had.
func (c *checker) deletedOnDismissal(op *Op) bool {
	closing := op.Code == failure.Overloaded && strings.Contains(op.Message, "closed")
	return (closing || op.Code == failure.NotFound) && c.suffered(op.Node, op.Start, op.End, Dismissed)
}

// checkAnswers verifies that every failure is one that the faults can explain.
func (c *checker) checkAnswers() {
	// Each refusal is explained from the moment at which its cause was first asked for.
	causes := map[failure.Code]map[string]time.Duration{failure.Removed: {}, failure.Forbidden: {}}
	for _, op := range slices.Backward(c.ops) {
		switch op.Kind {
		case Remove:
			causes[failure.Removed][op.Subject] = op.Start
		case Demote:
			causes[failure.Forbidden][op.Subject] = op.Start
		default:
		}
	}
	for _, op := range c.ops {
		fits := true
		switch op.Code {
		case TimedOut:
			fits = c.suffered(op.Node, op.Start, op.End, Stalled, Down)
		case NoReply:
			fits = c.suffered(op.Node, op.Start, op.End, Down) || c.closedByDrop(op)
		case failure.Removed, failure.Forbidden:
			from, asked := causes[op.Code][op.Device]
			fits = asked && from < op.End && (op.Code == failure.Removed || op.Kind != Read) || op.Code == failure.Forbidden && c.trespasses(op) ||
				op.Code == failure.Removed && c.suffered(op.Node, op.Start, op.End, Evicted)
		case failure.Conflict:
			fits = len(op.Saw) > 0 || op.Kind == Settle // checkSettled judges verdicts
		case failure.SnapshotExpired:
			fits = len(op.Saw) > 0 || op.HeldOpen ||
				op.PartlyAnswered && strings.Contains(op.Message, "dropped its copy") && c.suffered(op.Node, op.Start, op.End, NoCopy)
		case failure.UnknownOutcome:
			fits = !strings.Contains(op.Message, "results are no longer kept") || c.excusesLostResults(op) ||
				c.record.Audit.DeletedBeyond > 0 && causes[failure.Removed][op.Device] < op.End // a deleted strand keeps no results
		case failure.DiskFull:
			// It may be the leader's disk.
			fits = op.Kind == Settle || c.anyoneSuffered(op.Start-ResumeLimit, op.End, DiskFull)
		case failure.Internal, failure.NotFound:
			fits = op.Kind == Revoke || c.suffered(op.Node, op.Start, op.End, Down, DiskLost) ||
				c.deletedOnDismissal(op) || op.Code == failure.Internal && c.anyoneSuffered(op.Start, op.End, IOErrors)
		case failure.Invalid:
			fits = (op.Level == Stale || op.Kind == Forecast) && c.suffered(op.Node, op.Start, op.End, NoCopy)
		case failure.Frozen:
			fits = op.Kind != Read && c.suffered(op.Node, op.Start, op.End, Frozen)
		case failure.SQL, failure.TooLarge:
			fits = false
		default:
		}
		c.expect(fits, Answered, "no fault explains this failure", op)
		if (op.Kind == Read || op.Kind == Glance) && op.Level == Stale && op.Code != failure.Removed {
			c.expect(op.succeeded() || c.excusesStaleRead(op), StaleWorks, "a node with a whole replica refused a stale read", op)
		}
	}
}

// excusesStaleRead reports whether a fault explains this very failure of a stale read.
func (c *checker) excusesStaleRead(op *Op) bool {
	during := func(effects ...Effect) bool { return c.suffered(op.Node, op.Start, op.End, effects...) }
	switch {
	case op.Code == NoReply, op.Code == NotSent, op.Code == TimedOut: // checkAnswers judges these
		return true
	case op.Code == failure.CatchingUp && during(Copying, NoCopy), op.Code == failure.Invalid && during(NoCopy):
		return true
	default:
		return c.closedByDrop(op) || c.deletedOnDismissal(op) || during(Down, DiskLost, IOErrors)
	}
}

// excusesLostResults reports whether a disk was too full to keep a commit's results. Without a key, small ones are only in
// the voters' logs, so it is also enough that a voter may have copied pages meanwhile.
func (c *checker) excusesLostResults(op *Op) bool {
	from := c.firstAttempt(op).Start
	during := func(e Effect) bool { return c.anyoneSuffered(from, op.End, e) }
	return c.anyoneSuffered(from-ResumeLimit, op.End, DiskFull) || !op.Keyed && (during(DiskLost) || during(Copying) || during(Down))
}
