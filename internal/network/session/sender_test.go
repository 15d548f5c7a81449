package session

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/link"
)

func (p *path) chat(messages int) {
	for range messages {
		p.send(p.a, link.Message{Lane: link.Urgent})
		p.run(2 * time.Second)
	}
}

func TestANewPathIsMeasuredAfresh(t *testing.T) {
	for _, delays := range [][2]time.Duration{{time.Millisecond / 2, 100 * time.Millisecond}, {300 * time.Millisecond, time.Millisecond / 2}} {
		p := connect(1)
		p.delay = delays[0]
		p.chat(50)
		p.delay = delays[1]
		p.a.Rerouted(p.now, true)
		p.chat(1)
		if out := p.a.senders[Urgent]; (out.trip.smoothed-2*p.delay).Abs() > time.Millisecond || out.window.size < channelLimits[Urgent].firstWindow {
			t.Errorf("after %v, the round trip is %v and the window %d", delays, out.trip.smoothed, out.window.size)
		}
	}
}

func TestAnAcknowledgementHeldByAFastClockDoesNotLengthenThePath(t *testing.T) {
	const trip, held = 300 * time.Microsecond, 5 * time.Second
	s, now := newSender(Steady, roundTrip{}), time.Unix(1e9, 0)
	s.trip.add(trip)
	s.next++
	s.sent(sentPacket{size: 100, at: now})
	s.acknowledge(now.Add(trip+held), &ack{held: held + held/10_000, count: 1})
	if s.trip.smoothed > 2*time.Millisecond {
		t.Error("the round trip is", s.trip.smoothed)
	}
}

func TestBulkFollowsAPathThatChanges(t *testing.T) {
	const piece, seconds = 32 << 10, 5
	p, data := connect(1), make([]byte, piece)
	p.inOrder = true
	for range 2000 {
		p.send(p.a, link.Message{Lane: link.Bulk, Data: data})
	}
	for _, c := range []struct{ delayMs, rate int }{{20, 1e6}, {30, 1e6}, {150, 1e6}, {20, 2e5}, {20, 1e6}} {
		p.delay, p.rate = time.Duration(c.delayMs)*time.Millisecond, c.rate
		p.run(10 * time.Second)
		p.b.got, p.longestQueue = nil, 0
		p.run(seconds * time.Second)
		if speed := len(p.b.got) * piece / seconds; speed < c.rate*8/10 || p.longestQueue > max(p.delay*2/3, 40*time.Millisecond) {
			t.Errorf("%+v: %d bytes a second, behind a queue of up to %v", c, speed, p.longestQueue)
		}
	}
}
