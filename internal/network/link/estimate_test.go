package link

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

var epoch = time.Unix(1e9, 0)

func TestAnOldDelayGivesWaySoonerThanARecentOne(t *testing.T) {
	after := func(gap time.Duration) time.Duration {
		var m Meter
		m.Time(epoch, 500*time.Millisecond)
		for range 5 {
			m.Time(m.At.Add(gap), 10*time.Millisecond)
		}
		return m.Delay
	}
	if busy, quiet := after(time.Millisecond), after(time.Minute); busy < 200*time.Millisecond || quiet > 30*time.Millisecond {
		t.Errorf("five short round trips left %v on a busy route and %v on a quiet one", busy, quiet)
	}
}

func TestLossIsMeasuredAndForgotten(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	var m Meter
	now := epoch
	for _, rate := range []float64{0.3, 0.04, 0} {
		for range 4000 {
			now = now.Add(time.Millisecond)
			if random.Float64() < rate {
				m.Count(now, 0, 1)
			} else {
				m.Count(now, 1, 0)
			}
		}
		if math.Abs(m.Loss-rate) > rate/3 {
			t.Errorf("a loss of %v was measured as %v", rate, m.Loss)
		}
	}
}

func TestOneLostPacketDoesNotCondemnARoute(t *testing.T) {
	var m Meter
	m.Time(epoch, 40*time.Millisecond)
	sound := m.Wait()
	if m.Count(epoch, 1, 1); m.Wait() != sound {
		t.Errorf("the wait went from %v to %v", sound, m.Wait())
	}
}

func TestALossyRouteIsWorseThanASoundOneThatIsSomewhatLonger(t *testing.T) {
	lossy, sound := Estimate{Delay: 60 * time.Millisecond, Loss: 0.05}, Estimate{Delay: 80 * time.Millisecond}
	if !ClearlyLonger(lossy.Wait(), sound.Wait()) || ClearlyLonger(sound.Wait(), 60*time.Millisecond) {
		t.Errorf("the waits are %v and %v", lossy.Wait(), sound.Wait())
	}
}
