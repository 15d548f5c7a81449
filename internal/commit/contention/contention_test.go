package contention

import (
	"context"
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
)

const ms = time.Millisecond

// leader drives Rounds with devices and chains that are named by one letter.
type leader struct {
	*testing.T
	Rounds[byte]
	now time.Time
}

func (l *leader) arrive(after time.Duration, devices string) {
	l.now = l.now.Add(after)
	for _, d := range []byte(devices) {
		if !l.Hold(l.now, ids.Device{d}, d) {
			l.Fatalf("%c was refused", d)
		}
	}
}

func (l *leader) waits(want time.Duration) {
	l.Helper()
	if got, ok := l.Due(l.now); !ok || max(got, 0) != want {
		l.Fatalf("the round waits %v (%v), want %v", got, ok, want)
	}
}

// run checks the order of a round in which only the first few chains win.
func (l *leader) run(want string, winners int) {
	l.Helper()
	order := l.Start()
	for i, d := range order {
		l.Ran(ids.Device{d}, 1, i >= winners)
	}
	if l.Finish(l.now); string(order) != want {
		l.Fatalf("the order is %s, want %s", order, want)
	}
}

func TestTheLongestWaiterGoesFirst(t *testing.T) {
	l := &leader{T: t, now: time.Unix(1, 0)}
	l.arrive(0, "abcde")
	l.waits(0) // nobody has lost yet
	if l.Hold(l.now, ids.Device{'a'}, 'a') {
		t.Error("a device has two chains in one round")
	}
	l.run("abcde", 1)
	for _, want := range []string{"bcdea", "cdeab"} {
		l.arrive(100*ms, "edcba")
		l.waits(0)
		l.run(want, 1)
	}
	if turns := l.turns("abcde"); turns != "d" {
		t.Errorf("after one turn was used, %s have turns", turns)
	}
	l.arrive(100*ms, "abcde")
	for _, d := range l.Start() { // e wins out of turn, with a chain that has grown
		l.Ran(ids.Device{d}, shortChain*growth, d < 'd')
	}
	if l.Finish(l.now); l.turns("abcde") != "abc" {
		t.Errorf("after two long chains won, %s have turns", l.turns("abcde"))
	}
}

func (l *leader) turns(devices string) string {
	return string(slices.DeleteFunc([]byte(devices), func(d byte) bool { return !l.HasTurn(ids.Device{d}) }))
}

func TestARoundWaitsOnlySoLong(t *testing.T) {
	l := &leader{T: t, now: time.Unix(1, 0)}
	l.arrive(0, "abc")
	l.run("abc", 0)
	l.arrive(80*ms, "abc")
	l.run("abc", 0)

	l.arrive(70*ms, "b")
	l.waits(2*80*ms + maxBuildTime - 70*ms) // for a, which is first
	l.arrive(10*ms, "a")
	l.waits(10 * ms) // for c, which is due
	l.run("ab", 2)

	l.arrive(time.Second, "a")
	l.waits(0) // c has gone
}

func TestADeviceThatNeverWinsCannotHoldTheLine(t *testing.T) {
	l := &leader{T: t, now: time.Unix(1, 0)}
	for range 1 + maxWastedTurns {
		l.arrive(100*ms, "ab")
		l.run("ab", 0)
	}
	if hush := l.Hush(l.now); hush != 2*100*ms+maxBuildTime {
		t.Errorf("the hush lasts %v", hush)
	}
	l.arrive(100*ms, "ab")
	l.run("ab", 0)
	for _, want := range []string{"ba", "ba", "ba", "ab"} {
		l.arrive(100*ms, "ab")
		if l.run(want, 0); l.Hush(l.now) > 0 {
			t.Fatal("a second hush came too soon")
		}
	}
}

func closedGate() *Gate[int] {
	g := new(Gate[int])
	for range closeAt {
		g.Note(true)
	}
	return g
}

func TestTheGateClosesOnlyWhileConflictsAreUsual(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := new(Gate[int])
		for i := range 100 {
			if g.Note(i%2 == 0); g.Closed() {
				t.Fatal("it closed though half the transactions commit")
			}
		}
		if g = closedGate(); !g.Closed() {
			t.Fatal("it stayed open")
		}
		for i := range 100 {
			g.Note(i%10 == 0)
			time.Sleep(100 * ms)
		}
		if g.Closed() {
			t.Error("a few conflicts kept it closed")
		}
	})
}

// wait puts a transaction in line. Its place, or -1 for a timeout, comes on the channel.
func wait(t *testing.T, g *Gate[int], patience time.Duration) <-chan int {
	result := make(chan int, 1)
	go func() {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		place, err := g.Wait(ctx, Bid{}, func() {})
		if errors.Is(err, context.DeadlineExceeded) {
			place = -1
		}
		result <- place
	}()
	synctest.Wait()
	return result
}

func admit(g *Gate[int]) (n int) {
	next := g.Admit(0)
	for granted, _ := next(nil, false); granted != nil; granted, _ = next(nil, false) {
		n++
		granted <- n
	}
	return n
}

func TestAdmission(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := closedGate()
		var line []<-chan int
		for range 100 {
			line = append(line, wait(t, g, time.Minute))
		}
		if n := admit(g); n != shortChain || <-line[0] != 1 {
			t.Fatalf("without the turn, %d were admitted", n)
		}
		time.Sleep(2 * longWait)
		g.Answered(0, true)
		if n := admit(g); n != MaxChain || <-line[99] != 1 || <-line[shortChain] != oldestEvery {
			t.Fatalf("with the turn and after a long wait, %d were admitted, or in the wrong order", n)
		}
		for range maxStragglers {
			g.Left(false)
		}
		if g.Closed() || <-line[30] != 0 {
			t.Error("a slow application is still being chained")
		}
	})
}

func TestChainsGrowWhileTheyWinOutOfTurn(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := closedGate()
		defer g.Open()
		for range 100 {
			wait(t, g, time.Minute)
		}
		for _, round := range []struct{ length, conflicts int }{{2, 0}, {8, 0}, {32, 0}, {32, 1}, {2, 0}} {
			if n := admit(g); n != round.length {
				t.Fatalf("%d were admitted, want %d", n, round.length)
			}
			g.Answered(round.conflicts, false)
		}
	})
}

func TestAShortChainPassesOverItsOwnLosers(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := closedGate()
		defer g.Open()
		wait(t, g, time.Minute)
		time.Sleep(2 * longWait)
		untried := wait(t, g, time.Minute)
		time.Sleep(ms)
		g.Answered(1, false)
		wait(t, g, time.Minute)
		if admit(g); <-untried != 1 {
			t.Error("the retry went before one that had not been tried")
		}
	})
}

func TestAChainWaitsForRetriesButNotForTheDoomed(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := closedGate()
		admit(g)
		time.Sleep(400 * ms)
		g.Answered(2, true)
		doomed, retry := wait(t, g, 100*ms), make(chan int, 1)
		time.AfterFunc(lingerTime/2, func() {
			place, _ := g.Wait(t.Context(), Bid{}, func() {})
			retry <- place
		})
		if n := admit(g); n != 1 || <-retry != 1 || <-doomed != -1 {
			t.Errorf("%d were admitted, want only the retry", n)
		}
	})
}

func TestPlacesOverlapOnlyWhileThatPays(t *testing.T) {
	// conflictEvery is how many overlapping places make one conflict.
	run := func(conflictEvery int) (abreast float64, conflicts int) {
		g, overlaps := new(Gate[int]), 0
		const links = 2000
		for range links {
			overlapped := g.abreast() > 1
			if overlapped {
				overlaps++
			}
			conflict := overlapped && overlaps%conflictEvery == 0
			if g.Linked(overlapped, conflict); conflict {
				conflicts++
			}
			abreast += float64(g.abreast()) / links
		}
		return abreast, conflicts
	}
	if abreast, _ := run(10); abreast < maxOverlap-1 {
		t.Errorf("with few conflicts, %.1f places were open at once", abreast)
	}
	if _, conflicts := run(1); conflicts > 50 {
		t.Errorf("overlap that always conflicts was tried %d times", conflicts)
	}
}

func TestAPlaceWaitsForItsTopicAndItsBase(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := closedGate()
		g.overlap = maxOverlap
		for _, bid := range []Bid{{Topic: 1}, {Needs: 11, Topic: 2}, {Needs: 10, Topic: 3}} {
			go func() { _, _ = g.Wait(t.Context(), bid, func() {}) }()
			synctest.Wait()
		}
		defer g.Open()
		admit := g.Admit(10)
		for _, want := range []uint64{3, 0} {
			granted, topic := admit([]uint64{1}, false)
			if topic != want {
				t.Errorf("topic %d was admitted, want %d", topic, want)
			}
			if granted != nil {
				granted <- 1
			}
		}
	})
}

func TestASlowSpellKeepsNobodyOutForGood(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var g Gate[int]
		for range 10 {
			g.Admit(0)
			time.Sleep(500 * ms)
			g.Answered(0, false)
		}
		var admits []bool
		for range 20 {
			ctx, cancel := context.WithTimeout(t.Context(), 500*ms)
			_, _ = g.Wait(ctx, Bid{}, func() { admits = append(admits, g.Busy()) })
			cancel()
		}
		if admits[0] || !admits[len(admits)-1] {
			t.Errorf("callers with 500 ms, one after another, could be admitted: %v", admits)
		}
	})
}
