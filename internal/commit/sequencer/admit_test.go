package sequencer

import (
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/failure"
	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/network/link"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/trust/roster"
)

// counter is a sequencer that runs nothing, so that its lines only grow.
type counter struct {
	*Sequencer
	refusing sync.Mutex
	refused  []uint64
}

func newCounter(t *testing.T) *counter {
	t.Helper()
	c := new(counter)
	c.Sequencer = New(Options{Intake: new(Intake), Send: func(_ ids.Device, _ link.Lane, e *wire.Envelope) {
		c.refusing.Lock()
		defer c.refusing.Unlock()
		for _, v := range e.GetVerdicts().GetVerdicts() {
			if c.refused = append(c.refused, v.GetSequence()); !v.GetRefused() || !v.GetFailure().Is(failure.Overloaded) {
				t.Errorf("got %v", v)
			}
		}
	}})
	turns := loop.New()
	c.sweeper = turns.NewTask(c.sweep)
	t.Cleanup(turns.Close)
	t.Cleanup(c.sweeper.Close)
	return c
}

func (c *counter) offer(member string, sequence uint64, m *wire.Submit) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.admit(member, &job{submit: m, tx: &wire.Transaction{Sequence: sequence}})
}

func (c *counter) wantRefused(t *testing.T, after time.Duration, want ...uint64) {
	t.Helper()
	time.Sleep(after)
	c.refusing.Lock()
	defer c.refusing.Unlock()
	if !slices.Equal(c.refused, want) {
		t.Errorf("refused %v, want %v", c.refused, want)
	}
}

func TestOnlyAMemberWhoseLineStandsIsRefused(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c, direct := newCounter(t), &wire.Submit{DeadlineMs: timing.Patience.Milliseconds()}
		for sequence := range uint64(shortLine) {
			if err := c.offer("ada", 10+sequence, direct); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(timing.StandingWait + time.Millisecond)
		if err := c.offer("ada", 2, direct); err == nil || failure.From(err).RetryAfter == 0 {
			t.Errorf("a standing line gave %v", err)
		}
		if other, queued := c.offer("bob", 3, direct), c.offer("ada", 4, &wire.Submit{Ordered: true}); other != nil || queued != nil {
			t.Errorf("another member got %v, and a queued write %v", other, queued)
		}
		c.wantRefused(t, timing.BurstWait-timing.StandingWait+sweepEvery, 10, 11, 12, 13)
		c.wantRefused(t, time.Minute, 10, 11, 12, 13, 3) // only the queued write waits for ever
		if missing := c.Missing(ids.Device{}, &wire.Check{Transactions: []*wire.TransactionId{{Sequence: 10}, {Sequence: 4}}}); len(missing) != 1 {
			t.Errorf("missing: %v", missing)
		}
	})
}

func TestAHushIsNoOverload(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCounter(t)
		hush := func(on bool) {
			c.mu.Lock()
			defer c.mu.Unlock()
			c.setHushed(time.Now(), on)
		}
		hush(true)
		if err := c.offer("ada", 1, new(wire.Submit)); err != nil {
			t.Fatal(err)
		}
		if err := c.offer("bob", 2, &wire.Submit{Ordered: true}); err != nil {
			t.Fatal(err)
		}
		c.wantRefused(t, 2*timing.BurstWait)
		hush(false)
		c.wantRefused(t, 2*timing.BurstWait, 1)
	})
}

func TestOnlyACallerThatHasShownPatienceWaitsLong(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCounter(t)
		if silent, patient := c.offer("ada", 1, new(wire.Submit)), c.offer("ada", 2, &wire.Submit{Patient: true}); silent != nil || patient != nil {
			t.Fatal(silent, patient)
		}
		c.wantRefused(t, timing.BurstWait+sweepEvery, 1)
		c.wantRefused(t, timing.Patience-time.Second, 1)
		c.wantRefused(t, time.Second, 1, 2)
	})
}

func TestALongJobRefusesOnlyThoseWhoseDeadlinesPass(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		c := newCounter(t)
		c.working = time.Now()
		patient, hasty := c.offer("ada", 1, new(wire.Submit)), c.offer("ada", 2, &wire.Submit{DeadlineMs: c.ClockMs() + 2000})
		if patient != nil || hasty != nil {
			t.Fatal(patient, hasty)
		}
		c.wantRefused(t, 1900*time.Millisecond)
		c.wantRefused(t, 99*time.Millisecond, 2)
		c.wantRefused(t, time.Minute, 2)
		if late := c.offer("ada", 3, &wire.Submit{DeadlineMs: c.ClockMs() - 1}); late == nil {
			t.Error("a transaction was admitted after its deadline")
		}
	})
}

func TestChangesOfMembersThatWaitTurnNoPaymentAway(t *testing.T) {
	for _, op := range [][]byte{nil, roster.Dismiss(ids.Device{1})} {
		bubble.Test(t, func(t *testing.T) {
			intake := new(Intake)
			offer := func(op []byte) error {
				s := New(Options{Intake: intake})
				s.mu.Lock()
				defer s.mu.Unlock()
				return s.admit("ada", &job{submit: new(wire.Submit), tx: &wire.Transaction{Op: op}})
			}
			for range 2 * leastIntake {
				if err := offer(op); err != nil {
					t.Fatal(err)
				}
			}
			time.Sleep(2 * burstFor)
			if err, crowd := offer(nil), op == nil; (err != nil) != crowd || intake.Crowded() != crowd {
				t.Errorf("behind strands that wait with the op %x, a payment got %v", op, err)
			}
		})
	}
}
