package collector

import (
	"testing"
	"time"
)

func TestALargeHostGetsRoomForGarbageAsSoonAsItIsBusy(t *testing.T) {
	const mb = 1 << 20
	now := heap{at: time.Now(), live: 200 * mb, scanned: 100 * mb}
	var percent int
	p := &pacer{garbage: heap.garbageForNode, collected: now, setPercent: func(to int) int { percent = to; return 0 }}
	p.afterCollection(now)
	for _, step := range []struct {
		name                string
		seconds, percent    int
		perS, inBuffersPerS int64
	}{
		{name: "idle", seconds: 100, percent: 50},
		{name: "a large write", seconds: 1, perS: 50 * mb, inBuffersPerS: 45 * mb, percent: 50},
		{name: "busy", seconds: 1, perS: 10 * mb, percent: 150},
		{name: "very busy", seconds: 1, perS: 100 * mb, percent: 250},
		{name: "a lull", seconds: 20, percent: 250},
		{name: "idle again", seconds: 20, percent: 50},
	} {
		for range step.seconds {
			now.at, now.allocated, now.inBuffers = now.at.Add(time.Second), now.allocated+step.perS, now.inBuffers+step.inBuffersPerS
			p.look(now)
		}
		if percent != step.percent {
			t.Errorf("%s: garbage may reach %d%% of what is alive, want %d%%", step.name, percent, step.percent)
		}
	}
}
