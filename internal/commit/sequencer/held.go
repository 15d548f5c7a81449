package sequencer

import (
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

// A transaction is held from its arrival until its verdict or refusal has been handed to the network. A device whose
// verdict is overdue asks whether it is, and sends it again only if it isn't.

// Missing returns an answer for each of a device's transactions that the leader doesn't hold.
func (s *Sequencer) Missing(from ids.Device, m *wire.Check) (missing []*wire.Verdict) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, id := range m.GetTransactions()[:min(len(m.GetTransactions()), protocol.MaxWindow)] {
		if _, held := s.held[jobID{from, id.GetIncarnation(), id.GetSequence(), id.GetCancel()}]; !held {
			missing = append(missing, &wire.Verdict{Incarnation: id.GetIncarnation(), Sequence: id.GetSequence(), Cancel: id.GetCancel(), Missing: true})
		}
	}
	return missing
}

// tell sends devices their verdicts or refusals, and then lets go of those transactions.
func (s *Sequencer) tell(lists map[ids.Device]*wire.Verdicts) {
	var flooded bool
	task.Locked(&s.mu, func() { flooded = s.floods.agree(time.Now()) })
	for device, list := range lists {
		size := 0
		for _, v := range list.GetVerdicts() {
			size += len(v.GetResults())
		}
		list.ClockMs, list.Flooded = s.ClockMs(), flooded
		if list.GetIndex() != 0 {
			list.RestoredAt = s.lastRestore()
		}
		s.Send(device, wire.LaneFor(size), &wire.Envelope{Body: &wire.Envelope_Verdicts{Verdicts: list}})
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.endWaiting()
	for device, list := range lists {
		for _, v := range list.GetVerdicts() {
			delete(s.held, jobID{device, v.GetIncarnation(), v.GetSequence(), v.GetCancel()})
		}
	}
}

// lastRestore returns the position of the last one that has committed, or 0. Late verdicts may find the replica emptied.
func (s *Sequencer) lastRestore() uint64 {
	if r := s.Replica.State().Roster; r != nil {
		return r.Restores.Latest()
	}
	return 0
}

// refuse tells devices that these copies of their transactions will never run, in one message each.
func (s *Sequencer) refuse(reason error, jobs ...*job) {
	if len(jobs) == 0 {
		return
	}
	lists, why := map[ids.Device]*wire.Verdicts{}, wire.FailureOf(reason)
	for _, j := range jobs {
		if lists[j.from] == nil {
			lists[j.from] = new(wire.Verdicts)
		}
		for range 1 + j.dropped {
			lists[j.from].Verdicts = append(lists[j.from].Verdicts, refusal(j.submit, j.tx, why))
		}
	}
	s.tell(lists)
}

func refusal(m *wire.Submit, tx *wire.Transaction, why *wire.Failure) *wire.Verdict {
	return &wire.Verdict{Incarnation: m.GetIncarnation(), Sequence: tx.GetSequence(), Cancel: tx.GetCancel(), Refused: true, Failure: why}
}

// Refuse turns away a whole submission that no sequencer has seen.
func Refuse(send wire.Sender, to ids.Device, m *wire.Submit, reason error) {
	reply, why := new(wire.Verdicts), wire.FailureOf(reason)
	for _, tx := range m.GetTransactions() {
		reply.Verdicts = append(reply.Verdicts, refusal(m, tx, why))
	}
	send(to, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Verdicts{Verdicts: reply}})
}

// Miss tells a device that transactions have not been taken, so that it sends them again.
func Miss(send wire.Sender, to ids.Device, m *wire.Submit) {
	reply := new(wire.Verdicts)
	for _, tx := range m.GetTransactions() {
		reply.Verdicts = append(reply.Verdicts, &wire.Verdict{Incarnation: m.GetIncarnation(), Sequence: tx.GetSequence(), Cancel: tx.GetCancel(), Missing: true})
	}
	send(to, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Verdicts{Verdicts: reply}})
}

// NotLeading tells a device to look for the leader afresh.
func NotLeading(send wire.Sender, to ids.Device) {
	send(to, link.Urgent, &wire.Envelope{Body: &wire.Envelope_Verdicts{Verdicts: &wire.Verdicts{NotLeading: true}}})
}

// dismiss tells each device that still awaits a verdict that this tenure will give none.
func (s *Sequencer) dismiss() {
	waiting := map[ids.Device]bool{}
	task.Locked(&s.mu, func() {
		for id := range s.held {
			waiting[id.from] = true
		}
		clear(s.held)
		s.endWaiting()
	})
	for device := range waiting {
		NotLeading(s.Send, device)
	}
}
