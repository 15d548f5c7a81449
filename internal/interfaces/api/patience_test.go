package api

import (
	"testing"
	"time"
)

func TestRefusalsComeJustBeforeClientsOfAnyPatienceHangUp(t *testing.T) {
	for patience := leastPatience; patience <= 5*time.Second; patience += 100 * time.Millisecond {
		var shown shownPatience
		now, hangUps, waited := time.Now(), 0, time.Duration(0)
		for range 10 {
			waited = shown.get() * 4 / 5
			now = now.Add(waited)
			shown.note(now, waited, waited > patience)
			if waited > patience {
				hangUps++
			}
		}
		if hangUps > 2 || waited > patience || waited < patience/2 {
			t.Errorf("clients that wait %v hung up %d times, and are now told after %v", patience, hangUps, waited)
		}
	}
}
