package loop

import (
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/strandline/strandline/internal/lab/bubble"
)

func withLoop(t *testing.T, test func(t *testing.T, l *Loop)) {
	bubble.Test(t, func(t *testing.T) {
		l := New()
		defer l.Close()
		test(t, l)
	})
}

func TestATurnRunsEachTaskOnceAndThenFlushes(t *testing.T) {
	withLoop(t, func(t *testing.T, l *Loop) {
		var ran []string
		flush := l.NewFlush(func() { ran = append(ran, "flush") })
		named := func(name string) *Task {
			return l.NewTask(func() { ran = append(ran, name); flush.Kick() })
		}
		a, b := named("a"), named("b")
		l.NewTask(func() { flush.Kick(); a.Kick(); b.Kick(); a.Kick() }).Kick()
		synctest.Wait()
		if !slices.Equal(ran, []string{"a", "b", "flush"}) {
			t.Fatal("ran", ran)
		}
	})
}

func TestTheEarliestTimeStands(t *testing.T) {
	withLoop(t, func(t *testing.T, l *Loop) {
		random, began := rand.New(rand.NewPCG(1, 2)), time.Now()
		want, got := make([][]time.Duration, 200), make([][]time.Duration, 200)
		for i := range want {
			task := l.NewTask(func() { got[i] = append(got[i], time.Since(began)) })
			first, second := time.Duration(1+random.IntN(1e9)), time.Duration(1+random.IntN(1e9))
			task.KickAt(began.Add(first))
			task.KickAt(began.Add(second))
			switch i % 4 {
			case 0:
				task.Cancel()
			case 1:
				task.Close()
			default:
				want[i] = []time.Duration{min(first, second)}
			}
		}
		time.Sleep(time.Minute)
		synctest.Wait()
		if !slices.EqualFunc(got, want, slices.Equal) {
			t.Errorf("ran at %v, not %v", got, want)
		}
		if l.firesAt != never {
			t.Error("an idle loop has a timer")
		}
	})
}

func TestStepsThatWaitHoldUpNoOthers(t *testing.T) {
	for _, announced := range []bool{true, false} {
		withLoop(t, func(t *testing.T, l *Loop) {
			hung := make(chan struct{})
			defer close(hung)
			for range 1000 {
				var task *Task
				task = l.NewTask(func() {
					if announced {
						task.Detach()
					}
					<-hung
				})
				task.Kick()
			}
			began, flushed := time.Now(), make(chan struct{})
			l.NewTask(l.NewFlush(func() { close(flushed) }).Kick).Kick()
			<-flushed
			if waited := time.Since(began); waited > watchEvery || (announced && waited > 0) {
				t.Errorf("announced: %v; a task and its flush waited %v", announced, waited)
			}
		})
	}
}

func TestStepsThatWaitForABusyLockGetNoGoroutineEach(t *testing.T) {
	withLoop(t, func(t *testing.T, l *Loop) {
		lock := make(chan struct{}, 1)
		var waiting, longest atomic.Int64
		var ran sync.WaitGroup
		// The lock is four fifths busy, and now and then its holder is held up.
		for i := range 20_000 {
			ran.Add(1)
			l.NewTask(func() {
				defer ran.Done()
				waiting.Add(1)
				lock <- struct{}{}
				longest.Store(max(longest.Load(), waiting.Add(-1)))
				if time.Sleep(8 * time.Microsecond); i%5000 == 0 {
					time.Sleep(watchEvery / 2)
				}
				<-lock
			}).Kick()
			time.Sleep(10 * time.Microsecond)
		}
		if ran.Wait(); longest.Load() > 10*int64(runtime.GOMAXPROCS(0)) {
			t.Errorf("%d goroutines waited for the lock at once", longest.Load())
		}
	})
}

func TestAKickFindsOutAStuckStep(t *testing.T) {
	withLoop(t, func(t *testing.T, l *Loop) {
		stuck := l.NewTask(func() { time.Sleep(time.Hour) })
		defer stuck.Close()
		stuck.Kick()
		time.Sleep(patience)
		ran := false
		l.NewTask(func() { ran = true }).Kick()
		if synctest.Wait(); !ran {
			t.Error("the task waits")
		}
	})
}

func TestATaskThatAlwaysHasMoreHoldsUpNoFlush(t *testing.T) {
	withLoop(t, func(t *testing.T, l *Loop) {
		var busy *Task
		busy = l.NewTask(func() { time.Sleep(behind / 5); busy.Kick() })
		defer busy.Close()
		busy.Kick()
		var flushed atomic.Bool
		l.NewFlush(func() { flushed.Store(true) }).Kick()
		if time.Sleep(2 * longestTurn); !flushed.Load() {
			t.Error("the flush waits")
		}
	})
}

// This one is on the real clock, where runners come and go.
func TestNoKickIsLostAndNoTaskOverlapsItself(t *testing.T) {
	l := New()
	defer l.Close()
	var kickers sync.WaitGroup
	for seed := range uint64(16) {
		var asked atomic.Int64
		var running atomic.Bool
		var task *Task
		seen, random := int64(0), rand.New(rand.NewPCG(seed, 1))
		task = l.NewTask(func() {
			if running.Swap(true) {
				t.Error("a task runs twice at once")
			}
			defer running.Store(false)
			seen = asked.Load()
			switch random.IntN(8) {
			case 0:
				task.Detach()
			case 1:
				time.Sleep(2 * patience)
			}
		})
		kickers.Go(func() {
			for i := range 2000 {
				asked.Add(1)
				task.Kick()
				if i%40 == 0 {
					time.Sleep(behind)
				}
			}
			if task.Close(); seen != asked.Load() {
				t.Errorf("the last run saw %d kicks of %d", seen, asked.Load())
			}
		})
	}
	kickers.Wait()
}

// An overloaded node has thousands of tasks waiting when a step is held up, and each then gets a runner.
func BenchmarkACrowdBehindAStuckStep(b *testing.B) {
	const tasks = 10_000
	l := New()
	defer l.Close()
	for b.Loop() {
		var ran sync.WaitGroup
		ran.Add(tasks)
		crowd := make([]*Task, tasks)
		for i := range crowd {
			crowd[i] = l.NewTask(l.NewTask(ran.Done).Kick)
		}
		l.NewTask(ran.Wait).Kick()
		for _, t := range crowd {
			t.Kick()
		}
		ran.Wait()
	}
}

// BenchmarkRepeatedKicks is what each message that a busy node sends does to the task that writes packets.
func BenchmarkRepeatedKicks(b *testing.B) {
	l := New()
	defer l.Close()
	writer := l.NewLastFlush(func() { time.Sleep(time.Millisecond) })
	defer writer.Close()
	b.RunParallel(func(kicks *testing.PB) {
		for kicks.Next() {
			writer.Kick()
		}
	})
}
