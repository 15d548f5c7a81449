package check

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/google/go-cmp/cmp"

	"github.com/strandline/strandline/internal/basics/failure"
)

// story writes the record of a correct strand that serves one request at a time, for tests to doctor.
type story struct {
	Record
	now       time.Duration
	states    []model
	transfers int64
}

func newStory() *story {
	return &story{Record: Record{Ops: make([]Op, 0, 64)}, states: []model{opening()}}
}

func (s *story) head() model { return s.states[len(s.states)-1] }

// position leaves room below for the commits that set a strand up.
func position(m model) uint64 { return uint64(m.seq) + 10 }

// add returns the stored request, which stays valid in stories short enough not to grow Ops.
func (s *story) add(op Op) *Op {
	if op.Node == "" {
		op.Node = "a"
	}
	op.Device = "device-" + op.Node
	op.Start, op.End = s.now+time.Millisecond, s.now+2*time.Millisecond
	s.now = op.End
	s.Ops = append(s.Ops, op)
	return &s.Ops[len(s.Ops)-1]
}

func (s *story) transfer(amount int64) Transfer {
	s.transfers++
	return Transfer{ID: TransferID(s.transfers), Payer: 0, Payee: 1, Amount: amount}
}

func (s *story) commit(t Transfer) uint64 {
	s.states = append(s.states, s.head().after(t))
	s.Audit.Ledger = append(s.Audit.Ledger, Row{Seq: s.head().seq, Transfer: t, Device: "device-a"})
	return position(s.head())
}

func (s *story) pay(amount int64) *Op {
	t := s.transfer(amount)
	return s.add(Op{Kind: Pay, Transfer: t, Position: s.commit(t)})
}

func (s *story) fail(code failure.Code, amount int64) *Op {
	return s.add(Op{Kind: Pay, Transfer: s.transfer(amount), Code: code})
}

func (s *story) queue(ticket string) *Op {
	return s.add(Op{Kind: Queue, Transfer: s.transfer(1), Ticket: ticket})
}

func (s *story) settle(op *Op) *Op {
	return s.add(Op{Kind: Settle, Ticket: op.Ticket, Position: s.commit(op.Transfer)})
}

func (s *story) read(node string, level Level, seq int) *Op {
	m := s.states[seq]
	return s.add(Op{Kind: Read, Node: node, Level: level, LabelledStale: level == Stale, State: m.state(), Position: position(m)})
}

// look is an optimistic transaction's view of a state, with pending transfers on top.
func (s *story) look(node string, seq int, pending ...Transfer) *Op {
	m := s.states[seq]
	op := Op{Kind: Look, Node: node, Level: Optimistic, LabelledStale: true, Position: position(m), Provisional: len(pending) > 0}
	for _, t := range pending {
		m, op.Tail = m.after(t), append(op.Tail, t.ID)
	}
	op.State = m.state()
	return s.add(op)
}

func (s *story) fault(node string, e Effect, lasts time.Duration) {
	s.now += time.Millisecond
	s.Faults = append(s.Faults, Fault{Node: node, Effect: e, Start: s.now, End: s.now + lasts})
}

// refuseAmidReads refuses a payment among the same node's reads, which pause for it unless they are steady.
func (s *story) refuseAmidReads(code failure.Code, level Level, steady bool) {
	for i := range 16 {
		if s.now += 400 * time.Millisecond; i == 8 {
			s.now += pick(steady, 0, time.Second)
			s.fail(code, 1)
		}
		s.read("a", level, 0)
	}
}

// refuseFreshReadAmid refuses a fresh read among the same node's steady reads.
func (s *story) refuseFreshReadAmid(level Level) {
	for i := range 16 {
		if s.now += 400 * time.Millisecond; i == 8 {
			s.read("a", Fresh, 0).Code = failure.NoQuorum
		}
		s.read("a", level, 0)
	}
}

func (s *story) invite() {
	s.add(Op{Kind: Invite, Subject: "i", Lifetime: time.Minute})
}

func (s *story) join(node string, code failure.Code, admitted bool) {
	op := s.add(Op{Kind: Join, Node: node, Subject: "i", Code: code})
	if admitted {
		s.Audit.Devices = append(s.Audit.Devices, op.Device)
	}
}

func (s *story) finish() *Record {
	s.Audit.Replicas = append(s.Audit.Replicas, Replica{Node: "a", State: s.head().state(), Ledger: Digest(s.Audit.Ledger)})
	return &s.Record
}

// A flaw's story is told twice, and differs only in that.
type flaw struct {
	name   string
	breaks Promise
	tell   func(s *story, flawed bool)
}

var stories = []flaw{
	{"lost commit", Durable, func(s *story, flawed bool) {
		s.fail(pick(flawed, "", NoReply), 1)
		s.fault("a", Down, 0)
		s.Faults[0].Start = 0
	}},
	{"refused write commits", RefusalFinal, func(s *story, flawed bool) {
		op := s.fail(pick(flawed, failure.NoQuorum, ""), 1)
		op.Position = s.commit(op.Transfer)
	}},
	{"keyed repeat overturns a rejection", RefusalFinal, func(s *story, flawed bool) {
		s.pay(600)
		op := *s.fail(pick(flawed, failure.Rejected, failure.NoQuorum), 600)
		refund := Transfer{ID: 1, Payer: 1, Payee: 0, Amount: 600}
		s.add(Op{Kind: Pay, Transfer: refund, Position: s.commit(refund)})
		s.add(Op{Kind: Pay, Transfer: op.Transfer, Position: s.commit(op.Transfer)})
	}},
	{"row from nowhere", RefusalFinal, func(s *story, flawed bool) {
		if flawed {
			s.commit(Transfer{})
		}
	}},
	{"keyed repeat commits again", AtMostOnce, func(s *story, flawed bool) {
		op := s.add(*s.pay(1))
		if flawed {
			s.commit(op.Transfer)
		}
	}},
	{"credit spent twice", NoOverspend, func(s *story, flawed bool) {
		s.pay(600)
		s.pay(pick[int64](flawed, 401, 400))
	}},
	{"commit on an outdated read", Serializable, func(s *story, flawed bool) {
		s.pay(1)
		saw := pick[int64](flawed, 1000, 999)
		s.pay(1).Saw = []Balance{{Account: 0, Min: saw, Max: saw}}
	}},
	{"rejection justified only afterwards", Serializable, func(s *story, flawed bool) {
		rejection := s.fail(failure.Rejected, 600)
		if later := s.pay(600); !flawed {
			rejection.End = later.End
		}
	}},
	{"decline on an old snapshot", Serializable, func(s *story, flawed bool) {
		paid := s.pay(1)
		if op := s.add(Op{Kind: Decline, Saw: []Balance{{Account: 1, Max: 1000}}}); !flawed {
			op.Start = paid.Start
		}
	}},
	{"commit ordered before an earlier one", RealTime, func(s *story, flawed bool) {
		first, second := s.pay(1), s.pay(1)
		if first.Start, first.End = second.End+1, second.End+2; !flawed {
			first.Start = second.Start
		}
	}},
	{"read from the future", RealTime, func(s *story, flawed bool) {
		paid := s.pay(1)
		if op := s.read("b", Stale, 1); flawed {
			paid.Start, paid.End = op.End+1, op.End+2
		}
	}},
	{"fresh read misses a commit", FreshRead, func(s *story, flawed bool) {
		s.pay(1)
		s.read("b", pick(flawed, Fresh, Stale), 0)
	}},
	{"remote read misses a commit", FreshRead, func(s *story, flawed bool) {
		s.pay(1)
		s.read("b", Remote, pick(flawed, 0, 1))
	}},
	{"torn read", Snapshot, func(s *story, flawed bool) {
		s.pay(1)
		s.read("b", Fresh, 1).State.Balances = s.states[pick(flawed, 0, 1)].state().Balances
	}},
	{"read of a commit that was dropped", Snapshot, func(s *story, flawed bool) {
		s.pay(1)
		s.read("b", Fresh, 1).State.Chain += pick[int64](flawed, 1, 0)
	}},
	{"stamp ahead of the snapshot", Stamp, func(s *story, flawed bool) {
		s.pay(1)
		s.read("b", Stale, 0).Position += pick[uint64](flawed, 1, 0)
	}},
	{"two commits at one position", Stamp, func(s *story, flawed bool) {
		s.pay(1)
		s.pay(1).Position -= pick[uint64](flawed, 1, 0)
	}},
	{"stale read unlabelled", Stamp, func(s *story, flawed bool) {
		s.read("b", Stale, 0).LabelledStale = !flawed
	}},
	{"position falls after a restart", Monotonic, func(s *story, flawed bool) {
		s.pay(1)
		s.read("b", Stale, 1)
		s.fault("b", pick(flawed, Down, DiskLost), 0)
		s.read("b", Stale, 0)
	}},
	{"own commit silently missing", OwnWrites, func(s *story, flawed bool) {
		s.pay(1)
		s.read("a", Stale, 0).LacksOwnWrites = !flawed
	}},
	{"own commit forgotten in a crash", OwnWrites, func(s *story, flawed bool) {
		s.pay(1)
		s.fault("a", pick(flawed, Down, DiskLost), 0)
		s.read("a", Stale, 0)
	}},
	{"transaction starts behind an earlier read", Monotonic, func(s *story, flawed bool) {
		s.pay(1)
		s.read("b", Stale, 1)
		s.look("b", pick(flawed, 0, 1))
	}},
	{"transaction silently lacks an own commit", OwnWrites, func(s *story, flawed bool) {
		s.pay(1)
		s.look("a", 0).LacksOwnWrites = !flawed
	}},
	{"pending transfer shown as committed", Snapshot, func(s *story, flawed bool) {
		s.look("a", 0, s.fail(failure.NoQuorum, 1).Transfer).Provisional = !flawed
	}},
	{"another device's pending transfer shown", Provisional, func(s *story, flawed bool) {
		s.look(pick(flawed, "b", "a"), 0, s.fail(failure.NoQuorum, 1).Transfer)
	}},
	{"rollback on a balance that never was", Snapshot, func(s *story, flawed bool) {
		s.pay(2)
		saw := pick[int64](flawed, 999, 998)
		s.add(Op{Kind: Look, Level: Fresh, Position: position(s.head()), Saw: []Balance{{Min: saw, Max: saw}}})
	}},
	{"a transaction on a voter misses a commit", FreshRead, func(s *story, flawed bool) {
		s.read("c", Fresh, 0)
		s.pay(1)
		op := s.look("b", pick(flawed, 0, 1))
		op.Level, op.LabelledStale = Remote, false
	}},
	{"a replica that is behind shows a balance that has changed", Serializable, func(s *story, flawed bool) {
		s.read("c", Fresh, 0)
		s.pay(1)
		saw := []Balance{{Account: pick(flawed, 0, 2), Min: 1000, Max: 1000}}
		s.add(Op{Kind: Look, Node: "b", Level: Fresh, Behind: true, Position: position(s.states[0]), Saw: saw})
	}},
	{"a replica that is behind shows a balance that it lacks", Snapshot, func(s *story, flawed bool) {
		s.read("c", Fresh, 0)
		s.pay(1)
		saw := pick(flawed, Balance{Account: 0, Min: 999, Max: 999}, Balance{Account: 2, Min: 1000, Max: 1000})
		s.add(Op{Kind: Look, Node: "b", Level: Fresh, Behind: true, Position: position(s.states[0]), Saw: []Balance{saw}})
	}},
	{"an old position is not labelled as behind", FreshRead, func(s *story, flawed bool) {
		s.read("c", Fresh, 0)
		s.pay(1)
		saw := []Balance{{Account: 2, Min: 1000, Max: 1000}}
		s.add(Op{Kind: Look, Node: "b", Level: Fresh, Behind: !flawed, Position: position(s.states[0]), Saw: saw})
	}},
	{"a queued write is forecast twice", Forecasts, func(s *story, flawed bool) {
		queued := s.queue("q")
		s.settle(queued)
		s.add(Op{Kind: Forecast, Transfer: queued.Transfer, Count: pick[int64](flawed, 2, 1)})
	}},
	{"a queued write is in neither outbox nor replica", Forecasts, func(s *story, flawed bool) {
		queued := s.queue("q")
		s.settle(queued)
		s.add(Op{Kind: Forecast, Transfer: queued.Transfer, LacksOwnWrites: !flawed})
	}},
	{"a verdict is forbidden, though no trespass went unanswered", Answered, func(s *story, flawed bool) {
		s.fault("a", Stalled, time.Second)
		s.fail(TimedOut, 1).Trespass = !flawed
		s.add(Op{Kind: Settle, Ticket: "unknown", Code: failure.Forbidden, Message: "no"})
	}},
	{"plain BEGIN misses a commit", FreshRead, func(s *story, flawed bool) {
		s.read("c", Fresh, 0)
		s.pay(1)
		op := s.look("b", pick(flawed, 0, 1))
		op.Level, op.LabelledStale = Fresh, false
	}},
	{"conflict over nothing", RealConflict, func(s *story, flawed bool) {
		s.pay(1)
		op := s.fail(failure.Conflict, 1)
		op.Saw, op.SawAt = []Balance{{Account: pick(flawed, 2, 0), Min: 1000, Max: 1000}}, position(s.states[0])
	}},
	{"rollback vouches for a transfer that failed", Provisional, func(s *story, flawed bool) {
		s.look("a", 0, s.fail(failure.NoQuorum, 1).Transfer).RolledBack = flawed
	}},
	{"rollback vouches for an old state", FreshRead, func(s *story, flawed bool) {
		s.read("c", Fresh, 0)
		s.pay(1)
		s.look("b", 0).RolledBack = flawed
	}},
	{"one-shot conflicts across a restart", Answered, func(s *story, flawed bool) {
		s.fault("a", Down, time.Minute)
		s.fail(pick(flawed, failure.Conflict, NoReply), 1)
	}},
	{"repeat returns later results", Serializable, func(s *story, flawed bool) {
		first := *s.pay(1)
		s.pay(1)
		s.add(first).State = s.states[pick(flawed, 2, 1)].state()
	}},
	{"rejection names a state that could pay", Stamp, func(s *story, flawed bool) {
		s.pay(1)
		s.pay(600)
		s.fail(failure.Rejected, 600).FailedAt = position(s.states[pick(flawed, 1, 2)])
	}},
	{"live query misses a change", LiveQuery, func(s *story, flawed bool) {
		live := s.add(Op{Kind: Live, Node: "b", State: s.head().state(), Position: position(s.head())})
		s.pay(1)
		live.End = s.read("b", Stale, 1).End + pick(flawed, 2*LiveLimit, LiveLimit/2)
	}},
	{"disk stays full", Answered, func(s *story, flawed bool) {
		s.fault("b", DiskFull, time.Second)
		s.now += pick(flawed, time.Minute, time.Second)
		s.fail(failure.DiskFull, 1)
	}},
	{"a late answer serves a later read", NoQuorum, func(s *story, flawed bool) {
		s.fault("b", CutOff, time.Minute)
		s.read("b", pick(flawed, Fresh, Stale), 0)
	}},
	{"queued write vanishes", Settled, func(s *story, flawed bool) {
		s.queue("q")
		s.fault("a", pick(flawed, Down, DiskLost), 0)
	}},
	{"queued write vanishes before its disk does", Settled, func(s *story, flawed bool) {
		if s.queue("q"); flawed {
			s.add(Op{Kind: Drained})
		}
		s.fault("a", DiskLost, 0)
	}},
	{"unknown outcome never settles", Settled, func(s *story, flawed bool) {
		op := s.fail(failure.UnknownOutcome, 1)
		if op.Ticket = "u"; !flawed {
			s.settle(op)
		}
	}},
	{"doubt is rejected after it has shown its repeat's commit", Settled, func(s *story, flawed bool) {
		op := s.fail(failure.UnknownOutcome, 1)
		op.Ticket = "u"
		rejection := Op{Kind: Settle, Ticket: "u", Code: failure.NoQuorum, Message: "why"}
		s.add(rejection)
		repeat := s.add(Op{Kind: Pay, Transfer: op.Transfer, Position: s.commit(op.Transfer)})
		if s.add(Op{Kind: Settle, Ticket: "u", Position: repeat.Position}); flawed {
			s.add(rejection)
		}
	}},
	{"passing failure rejects a queued write", Settled, func(s *story, flawed bool) {
		s.queue("q").Transfer.Amount = 2000
		s.add(Op{Kind: Settle, Ticket: "q", Code: pick(flawed, failure.NoQuorum, failure.Rejected), Message: "why"})
	}},
	{"rejection without a reason", Settled, func(s *story, flawed bool) {
		s.queue("q").Transfer.Amount = 2000
		s.add(Op{Kind: Settle, Ticket: "q", Code: failure.Rejected, Message: pick(flawed, "", "why")})
	}},
	{"queued writes swap", OutboxOrder, func(s *story, flawed bool) {
		first, second := s.queue("1"), s.queue("2")
		if flawed {
			first, second = second, first
		}
		s.settle(first)
		s.settle(second)
	}},
	{"verdict lacks its position", Stamp, func(s *story, flawed bool) {
		verdict := s.settle(s.queue("1"))
		verdict.Position = pick(flawed, 0, verdict.Position)
	}},
	{"results are lost to a passing error", Answered, func(s *story, flawed bool) {
		s.fault("b", pick(flawed, IOErrors, Copying), time.Minute)
		op := s.fail(failure.UnknownOutcome, 1)
		op.Ticket, op.Message = "1", "the transaction committed, but its results are no longer kept"
		s.settle(op)
	}},
	{"results are lost with room to keep them", Answered, func(s *story, flawed bool) {
		s.fault("b", pick(flawed, Down, DiskFull), time.Minute)
		op := s.fail(failure.UnknownOutcome, 1)
		op.Keyed, op.Ticket, op.Message = true, "1", "the transaction committed, but its results are no longer kept"
		s.settle(op)
	}},
	{"removed device commits", RemovedWrites, func(s *story, flawed bool) {
		s.add(Op{Kind: Remove, Node: "b", Subject: pick(flawed, "device-a", "device-c")})
		s.pay(1)
	}},
	{"removed device commits in the removal's shadow", RemovedWrites, func(s *story, flawed bool) {
		paid := s.pay(1)
		s.add(Op{Kind: Remove, Node: "b", Subject: "device-a", Position: pick(flawed, paid.Position-1, paid.Position+1)})
	}},
	{"demoted device commits", RemovedWrites, func(s *story, flawed bool) {
		s.add(Op{Kind: Demote, Node: "b", Subject: pick(flawed, "device-a", "device-c")})
		s.pay(1)
	}},
	{"trespass commits", Capability, func(s *story, flawed bool) {
		op := s.fail(pick(flawed, "", failure.Forbidden), 1)
		if op.Trespass = true; flawed {
			op.Position = s.commit(op.Transfer)
		}
	}},
	{"commit has no position", Stamp, func(s *story, flawed bool) {
		op := s.pay(1)
		op.Position, op.Unstamped = 0, !flawed
	}},
	{"forbidden for no reason", Answered, func(s *story, flawed bool) {
		s.add(Op{Kind: Demote, Node: "b", Subject: pick(flawed, "device-c", "device-a")})
		s.fail(failure.Forbidden, 1)
	}},
	{"removed device reads on", RemovedReads, func(s *story, flawed bool) {
		s.add(Op{Kind: Remove, Subject: "device-b"})
		s.pay(1)
		s.read("b", Stale, pick(flawed, 1, 0))
	}},
	{"removed device reads on beneath its pending transfer", RemovedReads, func(s *story, flawed bool) {
		s.add(Op{Kind: Remove, Subject: "device-b"})
		s.pay(1)
		pending := s.add(Op{Kind: Pay, Node: "b", Transfer: s.transfer(1), Code: failure.Removed})
		s.look("b", pick(flawed, 1, 0), pending.Transfer)
	}},
	{"invitation admits two", SingleUse, func(s *story, flawed bool) {
		s.invite()
		s.join("b", "", true)
		s.join("b", "", true)
		s.join("c", pick(flawed, "", failure.InviteUsed), flawed)
	}},
	{"invitation admits a second unseen", SingleUse, func(s *story, flawed bool) {
		s.invite()
		s.join("b", failure.NoQuorum, flawed)
		s.join("c", "", true)
	}},
	{"invitation burnt", SingleUse, func(s *story, flawed bool) {
		if s.invite(); !flawed {
			s.join("b", failure.UnknownOutcome, true)
		}
		s.join("c", failure.InviteUsed, false)
	}},
	{"revoked invitation admits", SingleUse, func(s *story, flawed bool) {
		s.invite()
		s.add(Op{Kind: Revoke, Subject: "i"})
		s.join("b", pick(flawed, "", failure.InviteInvalid), flawed)
	}},
	{"expired invitation admits", SingleUse, func(s *story, flawed bool) {
		s.invite()
		s.now += pick(flawed, time.Hour, time.Second)
		s.join("b", "", true)
	}},
	{"commit without a majority", NoQuorum, func(s *story, flawed bool) {
		s.fault(pick(flawed, "a", "b"), NoMajority, time.Minute)
		s.pay(1)
	}},
	{"no_quorum beside a majority", Answered, func(s *story, flawed bool) { s.refuseAmidReads(failure.NoQuorum, Remote, flawed) }},
	{"no_quorum beside a majority, with no copy", Answered, func(s *story, flawed bool) {
		s.fault("a", JoinedWithoutCopy, time.Hour)
		s.refuseAmidReads(failure.NoQuorum, Remote, flawed)
	}},
	{"a fresh read's no_quorum beside a leader that has a majority", Answered, func(s *story, flawed bool) {
		s.fault(pick(flawed, "b", "a"), Parted, time.Hour)
		s.refuseFreshReadAmid(Remote)
	}},
	{"a fresh read's no_quorum among fresh reads", Answered, func(s *story, flawed bool) {
		s.fault("a", Parted, time.Hour)
		s.refuseFreshReadAmid(pick(flawed, Fresh, Remote))
	}},
	{"catching_up on a current replica", Answered, func(s *story, flawed bool) { s.refuseAmidReads(failure.CatchingUp, Fresh, flawed) }},
	{"a node with a copy asks a voter unbidden", Monotonic, func(s *story, flawed bool) {
		s.fault(pick(flawed, "b", "a"), NoCopy, time.Second)
		op := s.look("a", 0)
		op.Level, op.LabelledStale, op.Diverted = Remote, false, true
	}},
	{"a live query on a node with a copy asks a voter", Monotonic, func(s *story, flawed bool) {
		s.fault(pick(flawed, "b", "a"), NoCopy, time.Second)
		s.read("a", Remote, 0).Diverted = true
	}},
	{"late refusal", NoQuorum, func(s *story, flawed bool) {
		s.fault("a", NoMajority, time.Minute)
		s.now += 10 * time.Second
		s.fail(failure.NoQuorum, 1).End += pick(flawed, 5*time.Second, 4*time.Second)
	}},
	{"stale read needs a majority", StaleWorks, func(s *story, flawed bool) {
		s.fault("a", NoMajority, time.Minute)
		s.read("a", Stale, 0).Code = pick(flawed, failure.NoQuorum, "")
	}},
	{"stale read during a copy fails for another reason", StaleWorks, func(s *story, flawed bool) {
		s.fault("a", Copying, time.Minute)
		s.read("a", Stale, 0).Code = pick(flawed, failure.NoQuorum, failure.CatchingUp)
	}},
	{"stale read with no copy fails for another reason", StaleWorks, func(s *story, flawed bool) {
		s.fault("a", NoCopy, time.Minute)
		s.read("a", Stale, 0).Code = pick(flawed, failure.Overloaded, failure.Invalid)
	}},
	{"host loses a strand that has not removed it", Answered, func(s *story, flawed bool) {
		s.fault(pick(flawed, "b", "a"), Dismissed, time.Minute)
		s.read("a", Fresh, 0).Code = failure.NotFound
	}},
	{"host is turned away without an eviction", Answered, func(s *story, flawed bool) {
		s.fault(pick(flawed, "b", "a"), Evicted, time.Minute)
		s.read("a", Fresh, 0).Code = failure.Removed
	}},
	{"read conflicts across a restart", Answered, func(s *story, flawed bool) {
		s.fault("a", Down, time.Minute)
		op := s.read("a", Fresh, 0)
		op.Code, op.HeldOpen = pick(flawed, failure.Conflict, failure.SnapshotExpired), true
	}},
	{"single query loses its snapshot", Answered, func(s *story, flawed bool) {
		op := s.read("a", Fresh, 0)
		op.Code, op.HeldOpen = failure.SnapshotExpired, !flawed
	}},
	{"first statement loses its snapshot to a drop", Answered, func(s *story, flawed bool) {
		s.fault("a", NoCopy, time.Minute)
		op := s.read("a", Fresh, 0)
		op.Code, op.Message, op.PartlyAnswered = failure.SnapshotExpired, "this device has dropped its copy", !flawed
	}},
	{"second statement loses its snapshot with no drop", Answered, func(s *story, flawed bool) {
		s.fault(pick(flawed, "b", "a"), NoCopy, time.Minute)
		op := s.read("a", Fresh, 0)
		op.Code, op.Message, op.PartlyAnswered = failure.SnapshotExpired, "this device has dropped its copy", true
	}},
	{"refusal while nothing is wrong", Converges, func(s *story, flawed bool) {
		s.fault(pick(flawed, "a", "b"), Calm, time.Minute)
		s.fail(failure.NoQuorum, 1)
	}},
	{"hang", Answered, func(s *story, flawed bool) {
		s.fault(pick(flawed, "b", "a"), Stalled, time.Minute)
		s.fail(TimedOut, 1)
	}},
	{"replicas differ", Converges, func(s *story, flawed bool) {
		s.pay(1)
		s.Audit.Replicas = []Replica{{Node: "b", State: s.states[pick(flawed, 0, 1)].state(), Ledger: Digest(s.Audit.Ledger)}}
	}},
}

func pick[T any](flawed bool, wrong, right T) T {
	if flawed {
		return wrong
	}
	return right
}

func TestEachFlawBreaksItsPromiseAndNoOther(t *testing.T) {
	for _, tc := range slices.Concat(stories, featureStories) {
		t.Run(tc.name, func(t *testing.T) {
			for _, flawed := range []bool{false, true} {
				s := newStory()
				tc.tell(s, flawed)
				report := Check(s.finish())
				if got, want := slices.Collect(maps.Keys(report.Broken)), pick(flawed, []Promise{tc.breaks}, nil); !slices.Equal(got, want) {
					t.Errorf("flawed=%v: broke %v, want %v\n%v", flawed, got, want, report.Examples)
				}
			}
		})
	}
}

func TestRunWithoutAnAuditFails(t *testing.T) {
	if report := Check(&Record{}); report.Broken[Converges] != 1 {
		t.Errorf("broke %v", report.Broken)
	}
}

// busyStory returns a correct history whose requests overlap by up to blur.
func busyStory(random *rand.Rand, requests int, blur time.Duration) *story {
	s := newStory()
	for range requests {
		t := s.transfer(1 + random.Int64N(OpeningBalance))
		t.Payer = random.IntN(2)
		t.Payee = 1 - t.Payer
		switch {
		case random.IntN(3) == 0:
			s.read(string(rune('b'+random.IntN(20))), Remote, len(s.states)-1)
		case s.head().balances[t.Payer] < t.Amount:
			s.add(Op{Kind: Pay, Transfer: t, Code: failure.Rejected})
		default:
			s.add(Op{Kind: Pay, Transfer: t, Position: s.commit(t)})
		}
		op := &s.Ops[len(s.Ops)-1]
		op.Start -= time.Duration(random.Int64N(int64(blur)))
		op.End += time.Duration(random.Int64N(int64(blur)))
	}
	s.read("b", Remote, len(s.states)-1)
	s.Ops[requests].Start, s.Ops[requests].End = time.Hour*24, time.Hour*25
	return s
}

// The checker follows a witness, and Porcupine searches without one. The closing read fixes the order, so they must agree.
func TestAgreesWithPorcupine(t *testing.T) {
	ledger := porcupine.Model{
		Init: func() any { return opening() },
		Step: func(state, input, _ any) (bool, any) {
			m, op := state.(model), input.(Op)
			if op.Kind == Read {
				return m.state() == op.State, m
			}
			if m.balances[op.Transfer.Payer] < op.Transfer.Amount {
				return !op.succeeded(), m
			}
			return op.succeeded(), m.after(op.Transfer)
		},
	}
	verdicts := map[bool]int{}
	for seed := range uint64(3000) {
		random := rand.New(rand.NewPCG(seed, 0))
		s := busyStory(random, 10, 3*time.Millisecond)
		for range 2 {
			op, shift := &s.Ops[random.IntN(10)], time.Duration(random.NormFloat64()*float64(5*time.Millisecond))
			op.Start, op.End = op.Start+shift, op.End+shift
		}
		var history []porcupine.Operation
		for _, op := range s.Ops {
			history = append(history, porcupine.Operation{Input: op, Call: int64(op.Start), Return: int64(op.End)})
		}
		want, report := porcupine.CheckOperations(ledger, history), Check(s.finish())
		if got := report.Violations() == 0; got != want {
			t.Fatalf("seed %d: passed=%v, but Porcupine says %v\n%v", seed, got, want, report.Examples)
		}
		verdicts[want]++
	}
	if verdicts[true] < 300 || verdicts[false] < 300 {
		t.Errorf("the histories are too one-sided to compare the checkers: %v", verdicts)
	}
}

func TestRecordSurvivesSaving(t *testing.T) {
	want := busyStory(rand.New(rand.NewPCG(1, 0)), 100, time.Second).finish()
	var file bytes.Buffer
	if err := want.Save(&file); err != nil {
		t.Fatal(err)
	}
	if _, err := Load(bytes.NewReader(file.Bytes()[:file.Len()/2])); err == nil {
		t.Error("half a record loaded")
	}
	got, err := Load(&file)
	if err != nil {
		t.Fatal(err)
	}
	if diff := cmp.Diff(want, got); diff != "" {
		t.Error(diff)
	}
}

func BenchmarkMillionRequests(b *testing.B) {
	record := busyStory(rand.New(rand.NewPCG(1, 0)), 1_000_000, time.Second).finish()
	for b.Loop() {
		if report := Check(record); report.Violations() > 0 {
			b.Fatal(report.Examples)
		}
	}
}
