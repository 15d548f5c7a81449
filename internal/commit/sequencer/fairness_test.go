package sequencer

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/commit/protocol"
	"github.com/strandline/strandline/internal/network/wire"
)

// busyQueue has one member who always has another payment of a millisecond waiting.
type busyQueue struct {
	queue
	sequence uint64
}

func (q *busyQueue) send(t *testing.T, member string, tx *wire.Transaction) *job {
	t.Helper()
	q.sequence++
	tx.Sequence = q.sequence
	j := &job{from: ids.Device{member[0]}, submit: new(wire.Submit), tx: tx}
	if err := q.add(member, j); err != nil {
		t.Fatal(err)
	}
	return j
}

// wait serves the busy member until it is a job's turn, and returns how long that took.
func (q *busyQueue) wait(t *testing.T, mine *job) (waited time.Duration) {
	t.Helper()
	for {
		if len(q.lineOf("busy").jobs) == 0 {
			q.send(t, "busy", new(wire.Transaction))
		}
		j := q.next()
		if j == mine {
			return waited
		}
		q.charge(j, time.Millisecond)
		waited += time.Millisecond
	}
}

func TestAMigrationHoldsUpNoRemovalAndLeavesABoundedDebt(t *testing.T) {
	q := &busyQueue{queue: newQueue()}
	migration := q.send(t, "admin", new(wire.Transaction))
	q.wait(t, migration)
	q.charge(migration, MaxSchemaTime)
	write, removal := q.send(t, "admin", new(wire.Transaction)), q.send(t, "admin", &wire.Transaction{Op: []byte{1}})
	if waited := q.wait(t, removal); waited > 10*time.Millisecond {
		t.Fatal("the removal waited", waited)
	}
	if waited := q.wait(t, write); waited > protocol.MaxTime+10*time.Millisecond {
		t.Error("the next write waited", waited)
	}
}

func TestAStagedWriteIsChargedItsBytesOnce(t *testing.T) {
	q := &busyQueue{queue: newQueue()}
	large := q.send(t, "ada", &wire.Transaction{Program: make([]byte, 100*bytesPerMillisecond)})
	var waited time.Duration
	for range 30 {
		waited += q.wait(t, large)
		q.hold(large)
		q.charge(large, 0)
		large.line.paused = false
	}
	if waited > 200*time.Millisecond {
		t.Error("30 chunks waited", waited)
	}
}

func TestAPaymentPassesItsMembersQueuedWritesWhichKeepTheirOrder(t *testing.T) {
	const backlog = 100
	q, outbox := &busyQueue{queue: newQueue()}, &wire.Submit{Incarnation: 1, Ordered: true}
	for i := range uint64(backlog) {
		if err := q.add("ada", &job{submit: outbox, tx: &wire.Transaction{Sequence: i}}); err != nil {
			t.Fatal(err)
		}
	}
	payments := 0
	q.send(t, "ada", new(wire.Transaction))
	for settled := 0; settled < backlog; {
		j := q.next()
		q.charge(j, time.Millisecond)
		switch {
		case j.submit != outbox:
			payments++
			q.send(t, "ada", new(wire.Transaction))
		case j.tx.GetSequence() != uint64(settled):
			t.Fatalf("write %d ran in place of %d", j.tx.GetSequence(), settled)
		default:
			settled++
		}
		if payments > settled+2 || settled > payments+2 {
			t.Fatalf("%d payments ran beside %d queued writes", payments, settled)
		}
	}
}
