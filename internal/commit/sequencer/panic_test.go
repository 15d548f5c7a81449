package sequencer

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/task"
	"github.com/strandline/strandline/internal/network/wire"
	"github.com/strandline/strandline/internal/sql/programs"
)

// The node closes a strand that has panicked, but its tasks can run again before that.
func TestNothingIsBuiltOnABatchThatAPanicHasLost(t *testing.T) {
	l, panicked := newSoleLeader(t), make(chan struct{})
	newTask := l.options.NewTask
	l.options.NewTask = func(run func()) *loop.Task {
		return newTask(func() { task.Report(func(error) { close(panicked) }, run) })
	}
	s := l.found(0, "CREATE TABLE t(x)")
	program, err := programs.OneShot([]programs.Statement{{SQL: "INSERT INTO t VALUES(1)"}}, programs.OneShotOptions{})
	l.check(err)
	pay := func(sequence uint64) {
		s.Submit(founder, &wire.Submit{Incarnation: 1, Transactions: []*wire.Transaction{{Sequence: sequence, Program: program}}})
	}
	proposals := 0
	s.Propose = func([]byte) (uint64, error) {
		if proposals++; proposals == 1 {
			panic("the batch is lost")
		}
		l.proposed <- func() { t.Fatal("the next batch was proposed") }
		return 0, ErrNotLeading
	}
	pay(1)
	<-panicked
	pay(2)
	if v := l.nextVerdict(); !v.GetRefused() {
		t.Error("the next payment got", v)
	}
}

// After a panic none of a strand's tasks runs again, and the cores and the intake are the whole node's.
func TestATenureGivesBackWhatItHeldWithoutALastStep(t *testing.T) {
	l := newSoleLeader(t)
	o := l.found(0, "CREATE TABLE t(x)").Options
	o.NewTask, o.Cores = nil, new(Cores)
	s := New(o)
	s.turn.claimed, s.turn.since, o.Cores.running = true, time.Now(), 1
	s.Stop()
	s.Wait()
	if o.Cores.running != 0 {
		t.Error("it has kept its core")
	}
}
