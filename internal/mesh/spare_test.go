package mesh

import (
	"testing"
	"time"
)

func TestAFewLateAnswersAreNoQueue(t *testing.T) {
	var e evidence
	late := 5 * queueTarget
	for range looksPerStep - 1 {
		if e.add(late); e.verdict() != unknown {
			t.Fatalf("%d late answers counted as a queue", e.samples)
		}
	}
	if e.add(2 * late); e.verdict() != late {
		t.Error("a delay that all answers show is a queue")
	}
	e.add(late)
	if e.add(time.Microsecond); e.verdict() != time.Microsecond {
		t.Error("one prompt answer shows that no queue stands")
	}
}

func TestADelayThatNoCutCuresLeavesBulkSomething(t *testing.T) {
	const live = 500_000
	l, bulk := newLinkRate(), 1e6
	for range 2000 {
		bulk = max(l.steer(observation{queued: 50 * time.Millisecond, sent: live + bulk, bulk: bulk, held: true})-live, 0)
	}
	if bulk < leastSpare*0.9 {
		t.Errorf("bulk is left %.0f bytes a second", bulk)
	}
}
