package collector

import (
	"testing"
	"time"
)

func TestALargeHostGetsRoomForGarbageAsSoonAsItIsBusy(t *testing.T) {
	const mb = 1 << 20
	now := heap{at: time.Now(), live: 200 * mb, scanned: 100 * mb}
	p := &pacer{garbage: heap.garbageForNode, limit: func() int64 { return 1 << 40 }, collected: now, setPercent: func(int) int { return 0 }}
	p.afterCollection(now)
	for _, step := range []struct {
		name                string
		seconds, percent    int
		perS, inBuffersPerS int64
	}{
		{name: "idle", seconds: 100, percent: 50},
		{name: "a large write", seconds: 1, perS: 50 * mb, inBuffersPerS: 45 * mb, percent: 50},
		{name: "busy", seconds: 1, perS: 7 * mb, percent: 105},
		{name: "very busy", seconds: 1, perS: 100 * mb, percent: 150},
		{name: "a lull", seconds: 20, percent: 150},
		{name: "idle again", seconds: 20, percent: 50},
	} {
		for range step.seconds {
			now.at, now.allocated, now.inBuffers = now.at.Add(time.Second), now.allocated+step.perS, now.inBuffers+step.inBuffersPerS
			p.look(now)
		}
		if percent := int(100 * p.allowed / now.live); percent != step.percent {
			t.Errorf("%s: garbage may reach %d%% of what is alive, want %d%%", step.name, percent, step.percent)
		}
	}
}

func TestALargeHeapIsCollectedLongBeforeTheRuntimeWouldHaveTo(t *testing.T) {
	const mb = 1 << 20
	for limit, want := range map[int64]struct{ due, goal int64 }{1 << 40: {300, 900}, 1200 * mb: {200, 400}} {
		last, goal := heap{at: time.Now()}, int64(0)
		now := heap{at: last.at.Add(time.Second), live: 200 * mb, scanned: 100 * mb, allocated: 50 * mb}
		p := &pacer{garbage: heap.garbageForNode, limit: func() int64 { return limit }, collected: last}
		p.setPercent = func(percent int) int { goal = 2 * int64(percent); return 0 }
		p.afterCollection(now)
		var due int64
		for ; due < goal && !p.takeDue(now); due++ {
			now.allocated += mb
		}
		if due != want.due || goal != want.goal || p.takeDue(now) {
			t.Errorf("within %d MB, one collection should be due at %d MB of %d, and not at %d of %d", limit/mb, want.due, want.goal, due, goal)
		}
	}
}
