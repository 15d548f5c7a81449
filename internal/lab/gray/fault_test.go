package gray

import (
	"reflect"
	"testing"
	"time"
)

func TestSeedsDrawEveryKindAtEveryStrengthAndOnset(t *testing.T) {
	type draw struct {
		kind, onset string
		fifth       int
	}
	s, seen := Scenario{Fault: time.Minute}, map[draw]bool{}
	for seed := range uint64(2000) {
		f, err := s.draw(seed, leader)
		again, _ := s.draw(seed, leader)
		if err != nil || f.String() != again.String() || !reflect.DeepEqual(f.spells, again.spells) {
			t.Fatalf("seed %d drew %v, and then %v: %v", seed, f, again, err)
		}
		seen[draw{f.Kind, f.Onset, int(5 * f.Strength)}] = true
	}
	if want := len(kinds) * len(Onsets) * 5; len(seen) != want {
		t.Errorf("%d of %d combinations were drawn", len(seen), want)
	}
}

func TestOnsets(t *testing.T) {
	for _, onset := range Onsets {
		s := Scenario{Fault: time.Minute, Onset: onset, Strength: 0.5}
		f, err := s.draw(1, "relay:loss")
		if err != nil {
			t.Fatal(err)
		}
		var last, most float64
		var rises, falls int
		for at := time.Duration(0); at < s.Fault; at += 100 * time.Millisecond {
			now := f.strengthAt(at)
			if now > last {
				rises++
			} else if now < last {
				falls++
			}
			last, most = now, max(most, now)
		}
		shaped := map[string]bool{sudden: rises == 1 && falls == 0, creeping: rises > 100 && falls == 0, intermittent: falls >= 5}
		if !shaped[onset] || most != s.Strength {
			t.Errorf("%s: %d rises and %d falls, up to %v", onset, rises, falls, most)
		}
	}
}
