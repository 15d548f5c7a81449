package roster

import (
	"testing"
	"time"
)

// leastSince reads the eras as a leader below level 4 does.
func leastSince(r *Roster, t time.Time) time.Duration {
	life := r.KeyLifetime()
	for _, era := range r.shorterKeys {
		if t.UnixMilli() <= era.endMs {
			life = min(life, time.Duration(era.lifeMs)*time.Millisecond)
		}
	}
	return life
}

func TestEachShorterLifeOfKeysEndsWithItsOwnKeys(t *testing.T) {
	const week = 7 * 24 * time.Hour
	start := time.UnixMilli(1e12)
	r := &Roster{shorterKeys: shorterKeysOf(shorterKeys{}.with(time.Hour, start).with(week, start.Add(3*week)).columns())}
	for since, want := range map[time.Duration]time.Duration{time.Hour: time.Hour, 2 * time.Hour: week, 3 * week: week, 5 * week: DefaultKeyLifetime} {
		if got := leastSince(r, start.Add(since)); got != want {
			t.Errorf("since %v the shortest life is %v, want %v", since, got, want)
		}
	}
	for range 2 * maxKeyEras {
		r.shorterKeys = r.shorterKeys.with(week, start.Add(3*week))
	}
	if len(r.shorterKeys) > maxKeyEras || leastSince(r, start) != time.Hour {
		t.Errorf("many lengthenings leave %v", r.shorterKeys)
	}
}
