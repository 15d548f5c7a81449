package api

import (
	"cmp"
	"net"
	"net/http"
	"os"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

// stalledAdmission's rounds end only when the test says so.
func stalledAdmission(t *testing.T) *admission {
	t.Helper()
	a := &admission{cores: 1}
	for i := range a.pipes {
		out, in, err := os.Pipe()
		if err != nil {
			t.Fatal(err)
		}
		a.pipes[i].in, a.pipes[i].out = in, out
	}
	t.Cleanup(func() { _ = a.close() })
	return a
}

// ask makes a request. It returns where the answer will come, or nil if the request may start at once.
func (a *admission) ask(at time.Time, c plea) chan bool {
	answer := make(chan bool, 1)
	if c.patience = cmp.Or(c.patience, timing.Patience); a.arrive(at, c, func(admitted bool) { answer <- admitted }) {
		return nil
	}
	return answer
}

// offer makes n requests at a time, and returns those that have to wait.
func (a *admission) offer(n int, at time.Time) (waiting []chan bool) {
	for range n {
		if w := a.ask(at, plea{}); w != nil {
			waiting = append(waiting, w)
		}
	}
	return waiting
}

// told counts the answers that have come since it was last called.
func told(waiting []chan bool) (admitted, refused int) {
	for _, w := range waiting {
		switch {
		case len(w) == 0:
		case <-w:
			admitted++
		default:
			refused++
		}
	}
	return admitted, refused
}

func TestABurstIsServedInOrderWithNoRefusal(t *testing.T) {
	a, now := stalledAdmission(t), time.Now()
	waiting := a.offer(11*startsPerCore, now)
	for round := range 10 {
		a.endRound(now.Add(time.Duration(round)*timing.StandingWait/10), 1)
		if admitted, refused := told(waiting[:(round+1)*startsPerCore]); admitted != startsPerCore || refused > 0 {
			t.Fatal("round", round, "admitted", admitted, "of the oldest, and refused", refused)
		}
	}
	if a.endRound(now.Add(time.Minute), 1); len(a.offer(startsPerCore, now.Add(time.Minute))) > 0 {
		t.Error("requests had to wait once the queue had gone")
	}
}

func TestAStandingQueueServesTheNewestAndRefusesAtAPace(t *testing.T) {
	a, now := stalledAdmission(t), time.Now()
	old := a.offer(2000, now)
	now = now.Add(2 * timing.StandingWait)
	a.endRound(now, 1)
	if admitted, refused := told(old); admitted != startsPerCore || refused != refusalsPerCore {
		t.Error("one round admitted", admitted, "and refused", refused)
	}
	earlier, newest := a.offer(100, now), a.offer(startsPerCore, now)
	a.endRound(now, 1)
	if admitted, _ := told(newest); admitted != startsPerCore {
		t.Error("only", admitted, "of the newest were admitted")
	}
	_, refused := told(old)
	for _, p := range a.pipes {
		go a.awaitBytes(p.out)
	}
	for refused += refusalsPerCore; refused < len(old)-startsPerCore; time.Sleep(time.Millisecond) {
		admitted, more := told(old)
		if refused += more; admitted > 0 {
			t.Fatal("a request was admitted after its time")
		}
	}
	for _, w := range earlier {
		<-w
	}
}

func TestAQuietStrandIsServedBesideAFlood(t *testing.T) {
	a, now := stalledAdmission(t), time.Now()
	a.offer(1000, now)
	quiet := []chan bool{a.ask(now, plea{strand: 1}), a.ask(now, plea{strand: 1})}
	a.offer(1000, now)
	a.endRound(now.Add(2*timing.StandingWait), 1)
	if admitted, _ := told(quiet); admitted != len(quiet) {
		t.Error("only", admitted, "of its requests were admitted")
	}
}

func TestACallerThatComesBackEarlyGetsNoPlaceInLine(t *testing.T) {
	a, now := stalledAdmission(t), time.Now()
	a.offer(2*startsPerCore, now)
	first := a.ask(now, plea{key: 7})
	now = now.Add(2 * timing.StandingWait)
	a.endRound(now, 1)
	early, other := a.ask(now, plea{key: 7}), a.ask(now, plea{key: 8})
	a.endRound(now, 1)
	a.offer(startsPerCore-1, now)
	now = now.Add(timing.StayAway)
	punctual := a.ask(now, plea{key: 7})
	a.endRound(now, 1)
	if <-first || <-early || !<-other || !<-punctual {
		t.Error("the first and the early try should be refused, and no other")
	}
}

func TestARefusalIsGivenBeforeItsClientWouldGiveUp(t *testing.T) {
	a, now := stalledAdmission(t), time.Now()
	a.offer(2000, now)
	var hurried []chan bool
	for range 10 * refusalsPerCore {
		hurried = append(hurried, a.ask(now, plea{patience: time.Second}))
	}
	a.endRound(now.Add(900*time.Millisecond), 1)
	if _, refused := told(hurried); refused != len(hurried) {
		t.Error("only", refused, "were told")
	}
}

type closable struct {
	net.Conn
	closed bool
}

func (c *closable) Close() error { c.closed = true; return nil }

func TestIdleConnectionsMakeRoomOldestFirst(t *testing.T) {
	tracker := newConnections(4)
	var conns []*closable
	for i := range 7 {
		conns = append(conns, new(closable))
		tracker.track(conns[i], http.StateNew)
		if i != 1 { // which never sends a request
			tracker.track(conns[i], http.StateActive)
		}
		if i > 1 {
			tracker.track(conns[i], http.StateIdle)
		}
	}
	for i, want := range []bool{false, true, true, true, false, false, false} {
		if conns[i].closed != want {
			t.Errorf("connection %d: closed is %v", i, conns[i].closed)
		}
	}
}
