package pace

import (
	"testing"
	"time"
)

const tick = time.Millisecond

// server takes on work at its pace. The work reaches its queue a round trip later.
type server struct {
	Pace
	now      time.Time
	capacity float64
	coming   [150]float64
	queue    float64
	ticks    int
	// other is ungated work a second, each piece of which earns so much.
	other, earns float64
}

func (s *server) wait() time.Duration {
	return time.Duration(s.queue / s.capacity * float64(time.Second))
}

// run offers work, of which what finds no turn within 20 ms is lost. It returns the rate that was taken, and the longest wait.
func (s *server) run(perSecond float64, while time.Duration) (rate float64, worst time.Duration) {
	offered := 0.0
	for end := s.now.Add(while); s.now.Before(end); s.now, s.ticks = s.now.Add(tick), s.ticks+1 {
		slot := &s.coming[s.ticks%len(s.coming)]
		s.queue, *slot = min(max(s.queue+*slot+(s.other-s.capacity)*tick.Seconds(), 0), 2*s.capacity), 0
		s.Observe(s.now, s.wait())
		s.Earn(s.other * s.earns * tick.Seconds())
		for offered = min(offered+perSecond*tick.Seconds(), 1+perSecond/50); offered >= 1 && s.Take(); offered-- {
			*slot++
			rate += 1 / while.Seconds()
		}
		worst = max(worst, s.wait())
	}
	return rate, worst
}

func newServer(capacity float64) *server {
	s := &server{Pace: Pace{Least: 5}, now: time.Unix(1e9, 0), capacity: capacity}
	s.run(capacity*0.7, 5*time.Second)
	return s
}

func TestAnOverloadIsCarriedAtCapacityAndEndsWithItsLoad(t *testing.T) {
	for _, capacity := range []float64{100, 1000, 5000} {
		for _, times := range []float64{2, 5} {
			s := newServer(capacity)
			if s.Pressed() {
				t.Error("it was pressed by a load that fits")
			}
			s.run(times*capacity, 5*time.Second)
			if rate, worst := s.run(times*capacity, 20*time.Second); rate < 0.9*capacity || worst > 4*Target {
				t.Errorf("of %v times %v it took %.0f, with waits of up to %v", times, capacity, rate, worst)
			}
			if s.run(0.7*capacity, 5*time.Second); s.Pressed() {
				t.Errorf("it is still pressed after %v times %v", times, capacity)
			}
		}
	}
}

func TestAStallIsNotTakenForALackOfCapacity(t *testing.T) {
	s := newServer(1000)
	s.now, s.queue = s.now.Add(2*time.Second), 1400 // what came meanwhile
	s.Observe(s.now, 2*time.Second)
	s.run(700, 3*time.Second)
	if rate, _ := s.run(700, time.Second); rate < 690 {
		t.Errorf("3 s after the stall it took %.0f of 700", rate)
	}
}

func TestWorkThatTakesNoTurnLeavesAShare(t *testing.T) {
	s := newServer(1000)
	s.other, s.earns = 1200, 0.25
	s.run(700, 30*time.Second)
	if rate, _ := s.run(700, time.Second); rate < 290 || rate > 320 {
		t.Errorf("beside a flood it took %.0f", rate)
	}
}
