package api

import (
	"net"
	"net/http"
	"os"
	"testing"
	"time"
)

// stalledAdmission's probes come back only when the test says so.
func stalledAdmission(t *testing.T) *admission {
	t.Helper()
	out, in, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	a := &admission{in: in, out: out}
	t.Cleanup(func() { _ = a.close() })
	return a
}

// offer makes n requests at a time, and returns the turns of those that are refused.
func (a *admission) offer(n int, at time.Time) (refused []<-chan struct{}) {
	for range n {
		if turn := a.decide(at); turn != nil {
			refused = append(refused, turn)
		}
	}
	return refused
}

func told(turns []<-chan struct{}) (n int) {
	for _, turn := range turns {
		select {
		case <-turn:
			n++
		default:
		}
	}
	return n
}

func TestWorkIsRefusedOnlyBehindALongQueue(t *testing.T) {
	a, now := stalledAdmission(t), time.Now()
	if refused := a.offer(5000, now); len(refused) > 0 {
		t.Error(len(refused), "were refused before anything had waited")
	}
	a.probeReturned(now)
	now = now.Add(time.Second)
	a.offer(1, now)
	if refused := a.offer(minQueue-1, now.Add(time.Minute)); len(refused) > 0 {
		t.Error(len(refused), "were refused after a pause with no queue")
	}
	if refused := a.offer(10, now.Add(time.Minute)); len(refused) != 10 {
		t.Error("only", len(refused), "were refused behind a long queue")
	}
	a.probeReturned(now.Add(time.Minute))
	if refused := a.offer(100, now.Add(time.Minute)); len(refused) > 0 {
		t.Error(len(refused), "were refused once the queue had gone")
	}
}

func TestRefusalsTakeABoundedShareAndAllAreToldInTheEnd(t *testing.T) {
	a, now := stalledAdmission(t), time.Now()
	a.offer(500, now)
	now = now.Add(2 * maxWait)
	refused := a.offer(5000, now)
	if a.probeReturned(now); told(refused) < 250 || told(refused) > 1000 {
		t.Error(told(refused), "were told beside 500 that were served")
	}
	go a.receiveProbes()
	for _, turn := range refused {
		<-turn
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
