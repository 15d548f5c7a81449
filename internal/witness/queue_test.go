package witness

import (
	"testing"
	"time"
)

func TestOnlyAChangeInDelayIsAQueue(t *testing.T) {
	const skew, gap = time.Hour, 100 * time.Millisecond
	q := queue{least: skew}
	for _, step := range []struct {
		what        string
		behind      time.Duration
		stamps      int
		least, most time.Duration
	}{
		{"jitter", skew + usualJitter, 1, 0, 0},
		{"a queue", skew + 500*time.Millisecond, 10, 400 * time.Millisecond, 500 * time.Millisecond},
		{"a pause", skew + 5*time.Second, 1, maxQueue, maxQueue},
		{"two calm seconds", skew, 20, 0, 0},
		{"a clock set back", 2 * skew, 1, 0, 0},
		{"a clock set forward", 0, 1, 0, 0},
		{"a longer path", 300 * time.Millisecond, 200, 0, 0},
	} {
		for range step.stamps {
			q.note(step.behind, gap)
		}
		if q.wait < step.least || q.wait > step.most {
			t.Errorf("after %s the wait is %v", step.what, q.wait)
		}
	}
}
