package mesh

import (
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/basics/loop"
	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/network/link"
)

func TestADeviceWithNoTimeForAHandshakeSaysSo(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const occupied = 1 << 20
		_, addresses := startRelays(t, 1)
		b := startDevice(t, "b", relayedOnly).join(addresses, true, "a").awaitHomes(t, 1)
		a := startDevice(t, "a", relayedOnly).join(addresses, false, "b")
		locked(b, func() bool { b.calls.workers += occupied; return true })
		a.Send(b.id, link.Message{Lane: link.Early, Data: []byte("question")})
		if time.Sleep(timing.Answer); a.BusyUntil(b.id).IsZero() {
			t.Error("the caller was left in silence")
		}
		locked(b, func() bool { b.calls.workers -= occupied; return true })
		if got := b.next(t); string(got.message) != "question" {
			t.Errorf("got %q", got.message)
		}
	})
}

func TestOfAStandingLineOfCallsTheNewestGoFirst(t *testing.T) {
	simulate(t, func(t *testing.T) {
		var h handshakes
		var order []int
		for i := range 3 {
			h.incoming = append(h.incoming, incomingCall{at: time.Now(), answer: func() func(time.Time) { order = append(order, i); return nil }})
		}
		h.next()()
		time.Sleep(2 * timing.BurstWait)
		if h.next()(); !slices.Equal(order, []int{0, 2}) {
			t.Errorf("calls were answered in the order %v", order)
		}
	})
}

func TestAHostWhoseTurnsAreLongStillAnswersACrowdsCalls(t *testing.T) {
	simulate(t, func(t *testing.T) {
		const crowd, handshake, work, turn = 100, 200 * time.Microsecond, 1900 * time.Microsecond, 50 * time.Millisecond
		host := startDevice(t, "host", relayedOnly)
		for range int(turn/work) * runtime.GOMAXPROCS(0) { // the loop takes every core
			var step *loop.Task
			step = host.loop.NewTask(func() {
				time.Sleep(work)
				step.Kick()
			})
			defer step.Close()
			step.Kick()
		}
		answered := 0
		locked(host, func() bool {
			for range crowd {
				host.calls.incoming = append(host.calls.incoming, incomingCall{at: time.Now(), answer: func() func(time.Time) {
					time.Sleep(handshake)
					return func(time.Time) { answered++ }
				}})
			}
			host.staff()
			return true
		})
		time.Sleep(4 * turn)
		if got := locked(host, func() int { host.calls.incoming = nil; return answered }); got != crowd {
			t.Errorf("%d of %d calls were answered in four turns", got, crowd)
		}
	})
}
