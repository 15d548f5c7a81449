package txn

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/commit/outbox"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
)

func numberOne(t *testing.T, n *numbering) (outbox.ID, *wire.Submit) {
	t.Helper()
	m, err := n.number(new(wire.Transaction))
	if err != nil {
		t.Fatal(err)
	}
	return idIn(m, 0), m
}

// The leader forgets the verdicts below the floor, so a resend from there would run again.
func TestTheFloorIsTheOldestTransactionThatIsUnanswered(t *testing.T) {
	n, random := newNumbering(), rand.New(rand.NewPCG(1, 0))
	var open []outbox.ID
	for range 1000 {
		id, m := numberOne(t, &n)
		if open = append(open, id); m.GetFloor() != open[0].Sequence {
			t.Fatalf("the floor is %d, and the oldest is %d", m.GetFloor(), open[0].Sequence)
		}
		for len(open) > random.IntN(8) {
			i := random.IntN(len(open))
			n.release(open[i])
			open = slices.Delete(open, i, i+1)
		}
	}
}

func TestOneSlowTransactionHoldsUpNoOther(t *testing.T) {
	n := newNumbering()
	slow, _ := numberOne(t, &n)
	for range protocol.MaxWindow {
		id, m := numberOne(t, &n)
		if id.Sequence-m.GetFloor() >= protocol.MaxWindow {
			t.Fatalf("%d is past the leader's window, which starts at %d", id.Sequence, m.GetFloor())
		}
		if id.Incarnation == slow.Incarnation {
			n.release(id)
			continue
		}
		n.release(slow) // which has the same number
		if _, next := numberOne(t, &n); id.Sequence != slow.Sequence || next.GetFloor() != id.Sequence {
			t.Errorf("the slow one's answer has raised the floor from %d to %d", id.Sequence, next.GetFloor())
		}
		return
	}
	t.Error("the others never began a new incarnation")
}

func TestTooManyUnansweredTransactionsAreRefusedUntilOneEnds(t *testing.T) {
	n := newNumbering()
	var last outbox.ID
	for range protocol.MaxWindow / 2 {
		last, _ = numberOne(t, &n)
	}
	if _, err := n.number(new(wire.Transaction)); !errors.Is(err, failure.Overloaded) {
		t.Fatal("one more gave", err)
	}
	n.release(last)
	numberOne(t, &n)
}
