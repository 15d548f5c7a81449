package check

import (
	"fmt"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
)

// glance is the payee's view at a state. Every payment of a story is to that account.
func (s *story) glance(kind Kind, level Level, seq int) *Op {
	w := Wallet{Account: 1, Rows: int64(seq), Balance: s.states[seq].balances[1]}
	for _, row := range s.Audit.Ledger[:seq] {
		w.Sum += row.Transfer.ID % transferModulus
	}
	return s.add(Op{Kind: kind, Node: "w", Level: level, LabelledStale: level == Stale, Wallet: w, Position: position(s.states[seq])})
}

func (s *story) step(version int64, at uint64) *Op {
	return s.add(Op{Kind: Step, Subject: "table", Count: version, Position: at})
}

func (s *story) sight(level Level, version int64, at uint64) {
	s.add(Op{Kind: Sight, Subject: "table", Level: level, Count: version, Position: at})
}

// deleteStrand leaves a copy that lacks the last commits.
func (s *story) deleteStrand(lacks int) {
	s.add(Op{Kind: Remove, Subject: "device-a"})
	s.states, s.Audit.Ledger = s.states[:len(s.states)-lacks], s.Audit.Ledger[:len(s.Audit.Ledger)-lacks]
	s.Audit.DeletedBeyond = position(s.head())
}

var featureStories = []flaw{
	{"wallet with another's row", Confined, func(s *story, flawed bool) {
		s.pay(1)
		s.glance(LiveGlance, "", 1).Wallet.Foreign = pick[int64](flawed, 1, 0)
	}},
	{"hidden table is read", Confined, func(s *story, flawed bool) {
		s.add(Op{Kind: Glance, Trespass: true, Code: pick(flawed, "", failure.Forbidden)})
	}},
	{"kept views at two positions", OwnView, func(s *story, flawed bool) {
		s.pay(1)
		s.pay(1)
		s.glance(Glance, Stale, 2).Wallet.Balance -= pick[int64](flawed, 1, 0)
	}},
	{"live wallet with a wrong row", OwnView, func(s *story, flawed bool) {
		s.pay(1)
		s.glance(LiveGlance, "", 1).Wallet.Sum += pick[int64](flawed, 1, 0)
	}},
	{"live wallet older than its stamp", OwnView, func(s *story, flawed bool) {
		s.pay(1)
		s.pay(1)
		s.glance(LiveGlance, "", 1).Position += pick[uint64](flawed, 1, 0)
	}},
	{"live wallet goes back", Monotonic, func(s *story, flawed bool) {
		s.pay(1)
		first := s.glance(LiveGlance, "", 1)
		first.End = s.glance(LiveGlance, "", pick(flawed, 0, 1)).Start
	}},
	{"kept views go back behind a fresh read", Monotonic, func(s *story, flawed bool) {
		s.pay(1)
		s.glance(Glance, pick(flawed, Fresh, Remote), 1)
		s.glance(Glance, Stale, 0)
	}},
	{"kept views refuse a stale read", StaleWorks, func(s *story, flawed bool) {
		s.glance(Glance, pick(flawed, Stale, Fresh), 0).Code = failure.NoQuorum
	}},
	{"fresh wallet lacks a payment", FreshRead, func(s *story, flawed bool) {
		s.pay(1)
		s.glance(Glance, pick(flawed, Fresh, Stale), 0)
	}},
	{"live wallet misses a payment", LiveQuery, func(s *story, flawed bool) {
		s.fault("w", Calm, time.Minute)
		live := s.glance(LiveGlance, "", 0)
		live.End = s.pay(1).End + LiveLimit + pick(flawed, time.Second, 0)
	}},
	{"removed member's wallet goes on", RemovedReads, func(s *story, flawed bool) {
		s.pay(1)
		s.add(Op{Kind: Remove, Subject: "device-w", Position: position(s.head())})
		s.pay(1)
		s.glance(LiveGlance, "", pick(flawed, 2, 1))
	}},
	{"half a migration", AllOrNothing, func(s *story, flawed bool) {
		s.sight(Stale, pick[int64](flawed, Torn, 0), 5)
	}},
	{"migration is taken back", AllOrNothing, func(s *story, flawed bool) {
		s.step(1, 0)
		s.sight(Stale, 1, 5)
		s.sight(Stale, 0, pick[uint64](flawed, 6, 4))
	}},
	{"photo shows before its commit", AllOrNothing, func(s *story, flawed bool) {
		s.step(1, 5)
		s.sight(Stale, 1, pick[uint64](flawed, 4, 5))
	}},
	{"refused migration runs", RefusalFinal, func(s *story, flawed bool) {
		s.step(1, 0).Code = pick(flawed, failure.NoQuorum, failure.UnknownOutcome)
		s.sight(Stale, 1, 5)
	}},
	{"fresh read lacks a migration", FreshRead, func(s *story, flawed bool) {
		s.step(1, 0)
		s.sight(pick(flawed, Fresh, Stale), 0, 5)
	}},
	{"commit is missing from a deleted strand's copy", Durable, func(s *story, flawed bool) {
		s.pay(1)
		s.pay(1)
		s.deleteStrand(1)
		s.Audit.DeletedBeyond += pick[uint64](flawed, 1, 0)
	}},
	{"deleted strand commits", RemovedWrites, func(s *story, flawed bool) {
		s.deleteStrand(0)
		op := s.fail(pick(flawed, "", failure.Removed), 1)
		op.Position = pick(flawed, position(s.head())+1, 0)
	}},
	{"deletion rejects a write that had committed", RefusalFinal, func(s *story, flawed bool) {
		verdict := s.settle(s.queue("q"))
		s.deleteStrand(0)
		if flawed {
			verdict.Code, verdict.Message, verdict.End = failure.Removed, "deleted", s.now
		}
	}},
	{"deletion says that a repeat committed", Durable, func(s *story, flawed bool) {
		committed := *s.pay(1)
		s.deleteStrand(0)
		repeat := s.fail(failure.UnknownOutcome, 1)
		repeat.Transfer = pick(flawed, repeat.Transfer, committed.Transfer)
		repeat.Message = fmt.Sprintf("the transaction committed at position %d, but its results can't be given again", committed.Position)
	}},
	{"results are lost before the deletion", Answered, func(s *story, flawed bool) {
		repeat := *s.pay(1)
		repeat.Keyed, repeat.Code, repeat.Message, repeat.Ticket = true, failure.UnknownOutcome, "its results are no longer kept", "t"
		if flawed {
			s.add(repeat)
		}
		if s.deleteStrand(0); !flawed {
			s.add(repeat)
		}
		s.add(Op{Kind: Settle, Ticket: "t", Position: repeat.Position})
	}},
	{"deleted strand's copies differ", Deletion, func(s *story, flawed bool) {
		s.pay(1)
		s.deleteStrand(0)
		s.Audit.Replicas = []Replica{{Node: "w", State: s.states[pick(flawed, 1, 0)].state(), Ledger: Digest(nil)}}
	}},
}
