package mesh

import (
	"math/rand/v2"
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

// fluidLink is an uplink whose senders always have more, up to what their windows allow.
type fluidLink struct {
	linkRate
	queue time.Duration
}

// run returns the share of the link that was used, and its longest queue. Each delay is seen with noise added.
func (f *fluidLink) run(capacity float64, period time.Duration, noise func() time.Duration) (used float64, longest time.Duration) {
	const windows = 20 * time.Millisecond
	for range period / step {
		before := f.queue
		sent := min(f.rate, capacity*float64(step+windows-before)/float64(step))
		f.queue = max(before+time.Duration((sent/capacity-1)*float64(step)), 0)
		f.steer(observation{queued: min(before, f.queue) + noise(), sent: sent, bulk: sent, held: sent == f.rate})
		used, longest = used+sent/capacity/float64(period/step), max(longest, f.queue)
	}
	return used, longest
}

func TestTheRateFollowsALinkThatChanges(t *testing.T) {
	f, random := fluidLink{linkRate: newLinkRate()}, rand.New(rand.NewPCG(1, 0))
	noise := func() time.Duration { return time.Duration(random.ExpFloat64() * float64(queueTarget/2)) }
	for _, capacity := range []float64{12e6, 3e6, 30e6, 20e6} {
		f.run(capacity, 10*time.Second, noise)
		if used, longest := f.run(capacity, time.Minute, noise); used < 0.97 || longest > 3*queueTarget {
			t.Errorf("%.2f of %.0f bytes a second was used, with a queue of up to %v", used, capacity, longest)
		}
	}
}

func TestADelayThatNoCutCuresCostsOnlyPartOfTheLink(t *testing.T) {
	f := fluidLink{linkRate: newLinkRate()}
	f.run(12e6, 10*time.Second, func() time.Duration { return 0 })
	if used, _ := f.run(12e6, 5*time.Minute, func() time.Duration { return 10 * queueTarget }); used < leastShare*0.9 {
		t.Errorf("%.2f of the link was used", used)
	}
}
