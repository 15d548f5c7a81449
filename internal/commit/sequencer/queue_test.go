package sequencer

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
)

func TestResendsDontFillAMembersLineDuringALongTransaction(t *testing.T) {
	const payments = 100
	q, submit := newQueue(), &wire.Submit{Incarnation: 1}
	send := func(tx *wire.Transaction) {
		if err := q.add("ada", &job{submit: submit, tx: tx}); err != nil {
			t.Fatal(err)
		}
	}
	for i := range 2 * maxQueuedJobs {
		send(&wire.Transaction{Sequence: uint64(1 + i%payments)})
	}
	send(&wire.Transaction{Sequence: 1, Cancel: true})
	send(q.next().tx) // its verdict may have been lost
	if waiting := len(q.drain()); waiting != payments+1 {
		t.Errorf("%d jobs wait, for %d payments and one cancellation", waiting, payments)
	}
}

// A device knows that a transaction can't commit only once each copy that it sent has been refused.
func TestARefusalAnswersTheCopiesThatWereDropped(t *testing.T) {
	refusals := 0
	s := New(Options{Intake: new(Intake), Send: func(_ ids.Device, _ link.Lane, e *wire.Envelope) { refusals += len(e.GetVerdicts().GetVerdicts()) }})
	for range 3 {
		if err := s.queue.add("ada", &job{submit: &wire.Submit{Incarnation: 1}, tx: &wire.Transaction{Sequence: 1}}); err != nil {
			t.Fatal(err)
		}
	}
	if s.refuse(ErrNotLeading, s.queue.next()); refusals != 3 {
		t.Errorf("three copies got %d refusals", refusals)
	}
}
