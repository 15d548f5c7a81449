package feed

import (
	"math"
	"slices"
	"testing"
	"time"
)

func TestALateStopEndsNoNewerSubscription(t *testing.T) {
	for _, c := range []struct {
		number, by uint64
		overtaken  bool
	}{{5, 6, true}, {6, 5, false}, {5, 5, false}, {math.MaxUint64, 1, true}, {5, 1 << 50, false}} {
		if overtaken(c.number, c.by) != c.overtaken {
			t.Errorf("%d overtaken by %d is %v", c.number, c.by, !c.overtaken)
		}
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
	small, large, sub := &message{last: 1, bytes: 1}, &message{last: 1, bytes: messageBytes + 1}, new(subscriber)
	if !sub.suits(small, 1) || sub.suits(small, 2) || sub.suits(large, 1) || !sub.suits(large, 0) {
		t.Error("a newcomer should get one message of old entries, and a large one only if it is new")
	}
	if sub.admitted = true; !sub.suits(small, 1000) || !sub.suits(large, 1000) {
		t.Error("a subscriber that lags should stay")
	}
}

func TestOnlySmallMessagesShareASlot(t *testing.T) {
	var source Source
	const small, large = 100, 2 * sharedSlotBytes
	var offsets []time.Duration
	for range 13 {
		sub := new(subscriber)
		if source.offset(sub, small) != 0 {
			t.Error("a small message has a slot of its own")
		}
		offsets = append(offsets, source.offset(sub, large))
	}
	slices.Sort(offsets)
	for i := range offsets[2:] {
		if offsets[i+2] == offsets[i] {
			t.Errorf("three of 13 large messages leave together, at %v", offsets[i])
		}
	}
	slots := slices.Compact(offsets)
	for i := range slots[1:] {
		if gap := slots[i+1] - slots[i]; gap < slowPace/13/2 {
			t.Errorf("two slots are %v apart", gap)
		}
	}
	if len(slots) < 8 {
		t.Errorf("13 large messages leave in %d slots", len(slots))
	}
}
