package loop

import (
	"context"
	"errors"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// withCores runs a test on the virtual clock, where a step takes as long as it sleeps.
func withCores(t *testing.T, cores int, test func(t *testing.T, l *Loop)) {
	withLoop(t, func(t *testing.T, _ *Loop) {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(cores))
		l := New()
		defer l.Close()
		test(t, l)
	})
}

// keepBusy has a class always ready with steps of a length, until stop is called.
func keepBusy(l *Loop, c Class, each time.Duration) (stop func()) {
	var task *Task
	task = l.NewTask(func() { time.Sleep(each); task.Kick() }).In(c)
	task.Kick()
	return task.Close
}

func TestClassesRunInOrderOfUrgency(t *testing.T) {
	withCores(t, 1, func(t *testing.T, l *Loop) {
		var ran []Class
		l.NewTask(func() {
			for _, c := range []Class{Checkpoints, Feeds, Consensus, Copies, Payments, AwaitedCopies, Arrivals, Queries} {
				l.NewTask(func() { ran = append(ran, c) }).In(c).Kick()
			}
		}).Kick()
		synctest.Wait()
		if len(ran) != classCount || !slices.IsSorted(ran) {
			t.Fatal("ran", ran)
		}
	})
}

func TestEachClassKeepsItsFloorAndNoMore(t *testing.T) {
	withCores(t, 1, func(t *testing.T, l *Loop) {
		const span = 10 * time.Second
		for c := range Class(classCount) {
			for range 40 {
				defer keepBusy(l, c, 500*time.Microsecond)()
			}
		}
		time.Sleep(span)
		for _, u := range l.Usage()[Arrivals:] {
			if floor := span / time.Duration(floorParts[u.Class]); u.Took < floor*3/4 || u.Took > floor*11/10 {
				t.Errorf("%v had %v, with a floor of %v", u.Class, u.Took, floor)
			}
		}
	})
}

func TestACrowdOfSpareWorkDelaysAPaymentByOneStep(t *testing.T) {
	for cores, longest := range map[int]time.Duration{1: 2 * time.Millisecond, 2: 0} {
		withCores(t, cores, func(t *testing.T, l *Loop) {
			for range 500 {
				defer keepBusy(l, Feeds, time.Millisecond)()
			}
			start := time.Now()
			for range 100 {
				time.Sleep(7300 * time.Microsecond)
				began, ran := time.Now(), make(chan struct{})
				l.NewTask(func() { close(ran) }).In(Payments).Kick()
				if <-ran; time.Since(began) > longest || l.Lag() > longest {
					t.Fatalf("on %d cores a payment waited %v", cores, time.Since(began))
				}
			}
			if had, all := l.Usage()[Feeds].Took, time.Since(start); had < all*95/100 || had > all {
				t.Errorf("on %d cores the spare work had %v of %v", cores, had, all)
			}
		})
	}
}

func TestTurnsLeaveACoreAndOutlastAHungHolder(t *testing.T) {
	withCores(t, 3, func(t *testing.T, l *Loop) {
		var granted atomic.Int32
		for range 5 {
			go func() {
				if _, err := l.Turn(t.Context(), Copies); err == nil { // and it is never done
					granted.Add(1)
				}
			}()
		}
		for _, want := range []int32{2, 4, 5} {
			if synctest.Wait(); granted.Load() != want {
				t.Fatal(granted.Load(), "turns were given, and not", want)
			}
			time.Sleep(longestHold)
		}
	})
}

func TestATurnThatIsGivenUpTakesNoCore(t *testing.T) {
	withCores(t, 2, func(t *testing.T, l *Loop) {
		done, _ := l.Turn(t.Context(), Copies)
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		if _, err := l.Turn(ctx, Queries); !errors.Is(err, context.DeadlineExceeded) {
			t.Fatal(err)
		}
		done()
		began := time.Now()
		if _, err := l.Turn(t.Context(), Checkpoints); err != nil || time.Since(began) > 0 {
			t.Fatal(err, time.Since(began))
		}
	})
}

func TestClosingWaitsForNoSpareTime(t *testing.T) {
	withCores(t, 2, func(t *testing.T, l *Loop) {
		for range 100 {
			defer keepBusy(l, Feeds, time.Millisecond)()
		}
		began, ran := time.Now(), false
		task := l.NewTask(func() { ran = true }).In(Feeds)
		task.Kick()
		if task.Close(); !ran || time.Since(began) > time.Millisecond {
			t.Fatal("after", time.Since(began), "it has run:", ran)
		}
	})
}
