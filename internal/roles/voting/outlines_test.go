package voting

import (
	"testing"
	"time"
)

func TestProbesCannotKeepTheLoopWalkingALargeRoster(t *testing.T) {
	for devices, want := range map[int]int{50: 1000, 10_000: 55} {
		var w walks
		walked, start := 0, time.Now()
		for i := range 1000 {
			if w.allow(start.Add(time.Duration(i)*time.Millisecond), devices) {
				walked++
			}
		}
		if walked != want {
			t.Errorf("in a second, 1,000 probes had %d devices walked %d times, want %d", devices, walked, want)
		}
	}
}
