package api

import (
	"testing"
	"time"
)

const floodRound = 10 * time.Millisecond

// flood is clients that send again as soon as they are refused or have hung up.
type flood struct {
	refused  refusedRequests
	now      time.Time
	patience time.Duration
	stated   bool
}

type floodCaller struct {
	flood  *flood
	leaves time.Time
}

func (c floodCaller) hungUp() bool { return c.flood.now.After(c.leaves) }

func (f *flood) send() {
	w := &waiter{since: f.now, plea: plea{caller: floodCaller{f, f.now.Add(f.patience)}}}
	if f.stated {
		w.patience = f.patience
	}
	f.refused.add(f.now, w)
}

// round gives only the refusals that can't be put off, and returns how long each had waited.
func (f *flood) round() (waits []time.Duration) {
	f.now = f.now.Add(floodRound)
	f.refused.take(f.now, 0, func(w *waiter) { waits = append(waits, f.now.Sub(w.since)) })
	for range waits {
		f.send()
	}
	return waits
}

// run returns the mean wait, and how many clients hung up.
func (f *flood) run(length time.Duration) (mean time.Duration, hangUps int) {
	var sum, told time.Duration
	for range length / floodRound {
		for _, wait := range f.round() {
			if sum, told = sum+wait, told+1; wait > f.patience {
				hangUps++
			}
		}
	}
	return sum / told, hangUps
}

func newFlood(clients int, patience time.Duration, stated bool) *flood {
	f := &flood{now: time.Now(), patience: patience, stated: stated}
	for range clients {
		f.send()
	}
	return f
}

func TestRefusalsComeJustBeforeClientsOfAnyPatienceHangUp(t *testing.T) {
	const lives = 10
	for patience := leastPatience; patience <= 5*time.Second; patience += 100 * time.Millisecond {
		for stated, scouts := range map[bool]int{true: 0, false: lives} {
			if mean, hangUps := newFlood(200, patience, stated).run(lives * patience); hangUps > scouts || mean < patience/2 {
				t.Errorf("200 clients that wait %v (stated: %v) hung up %d times, and were told after %v", patience, stated, hangUps, mean)
			}
		}
	}
}

func TestRefusalsThatFallDueTogetherAreSpreadOut(t *testing.T) {
	const clients, patience = 3600, 2 * time.Second
	f, even := newFlood(clients, patience, true), int(clients*floodRound/holdFor(patience))
	for round := range 3 * patience / floodRound {
		if told := len(f.round()); told > 2*even {
			t.Fatalf("round %d gave %d refusals, where an even pace is %d", round, told, even)
		}
	}
}

func TestHastyClientsAreSoonForgotten(t *testing.T) {
	f := newFlood(200, leastPatience, false)
	f.run(5 * time.Second)
	f.patience = 2 * time.Second
	f.run((rememberedScouts + 2) * f.patience)
	if mean, _ := f.run(f.patience); mean < f.patience*3/4 {
		t.Error("clients that wait 2 s are still told after", mean)
	}
}
