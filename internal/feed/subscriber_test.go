package feed

import (
	"slices"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/wire"
)

// The subscriber has an endless backlog, and a link of some rate with a round trip of 100 ms.
func TestTheWindowFitsTheLink(t *testing.T) {
	backlog := slices.Repeat([]*wire.Entry{{Data: make([]byte, 1000)}}, 2000)
	for rate, want := range map[time.Duration][2]int{100_000: {firstWindow, 2 * firstWindow}, 100_000_000: {maxWindow, maxWindow}} {
		now, sub := time.Unix(1, 0), &subscriber{window: firstWindow}
		for range 20 {
			m := sub.take(backlog, now)
			if !m.GetAcknowledge() || sub.inFlight > sub.window+2000 {
				t.Fatalf("%d bytes are in flight in a window of %d; asked: %t", sub.inFlight, sub.window, m.GetAcknowledge())
			}
			now = now.Add(100*time.Millisecond + time.Duration(sub.inFlight)*time.Second/rate)
			sub.heard(sub.sent, now)
		}
		if sub.window < want[0] || sub.window > want[1] {
			t.Errorf("at %d bytes a second the window is %d", rate, sub.window)
		}
	}
}

func TestASilentSubscriberVanishes(t *testing.T) {
	now, sub := time.Unix(100, 0), &subscriber{window: firstWindow}
	sub.take([]*wire.Entry{{}}, now)
	if sub.vanished(now.Add(dropAfter)) || !sub.vanished(now.Add(dropAfter+time.Second)) {
		t.Error("it should be dropped just after dropAfter")
	}
}

func TestTheHorizonTrailsTheReplica(t *testing.T) {
	var h horizon
	start := time.Unix(100, 0)
	for second := range 60 {
		h.observe(uint64(second), start.Add(time.Duration(second)*time.Second))
		if age := time.Duration(second-int(h.index)) * time.Second; second > 10 && (age < livePeriod || age > 2*livePeriod) {
			t.Fatalf("at %d s the horizon is %v old", second, age)
		}
	}
	if h.observe(1000, start.Add(time.Hour)); h.index != 59 {
		t.Errorf("after a pause the horizon is %d, but only the new entries are live", h.index)
	}
}

func TestWhoIsSentToCatchUp(t *testing.T) {
	small, large, huge := []*wire.Entry{{}}, []*wire.Entry{{Data: make([]byte, messageBytes+1)}}, []*wire.Entry{{Data: make([]byte, largeEntry+1)}}
	sub := &subscriber{window: firstWindow}
	if !sub.suits(small, 1) || sub.suits(small, 2) || sub.suits(large, 1) || !sub.suits(large, 0) {
		t.Error("a newcomer should get one message of old entries, and a large one only if it is new")
	}
	sub.take(small, time.Now())
	if !sub.suits(small, 1000) || !sub.suits(large, 1000) || sub.suits(huge, 0) {
		t.Error("a subscriber that lags should stay, unless an entry is huge")
	}
}

func TestOnlySmallMessagesShareASlot(t *testing.T) {
	var source Source
	small, large := new(wire.Feed), &wire.Feed{Entries: []*wire.Entry{{Data: make([]byte, 2*sharedSlotBytes)}}}
	var offsets []time.Duration
	for range 13 {
		sub := &subscriber{pace: writerPace}
		if source.offset(sub, small) != 0 {
			t.Error("a small message has a slot of its own")
		}
		offsets = append(offsets, source.offset(sub, large))
	}
	slices.Sort(offsets)
	for i := range offsets[1:] {
		if gap := offsets[i+1] - offsets[i]; gap < writerPace/13/2 {
			t.Errorf("two of 13 large messages leave %v apart", gap)
		}
	}
}
