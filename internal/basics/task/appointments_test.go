package task

import (
	"testing"
	"time"
)

func TestAppointmentsSpreadAnyCrowdOverTheHorizon(t *testing.T) {
	a, now := Appointments{Gap: 100 * time.Millisecond, Horizon: 12 * time.Second}, time.Unix(1e9, 0)
	if first, second := a.Next(now), a.Next(now); !first.Equal(now) || second.Sub(now) != a.Gap {
		t.Errorf("the first two come after %v and %v", first.Sub(now), second.Sub(now))
	}
	var perSecond [13]int
	for range 2000 {
		perSecond[a.Next(now).Sub(now)/time.Second]++
	}
	for second, n := range perSecond[:12] {
		if arriving := second < 2; arriving && n > 10 || !arriving && (n < 190 || n > 210) {
			t.Errorf("%d of 2,000 come in second %d", n, second)
		}
	}
	if later := now.Add(time.Minute); !a.Next(later).Equal(later) {
		t.Error("somebody waits after the crowd has gone")
	}
}
