package vitals

import (
	"testing"
	"time"
)

func TestOnlyASurgeOfWorkExcusesASlowLeaderAndOnlyForAWhile(t *testing.T) {
	for name, c := range map[string]struct {
		before, after int
		slowFor       time.Duration
		excused       bool
	}{
		"a surge":            {100, 300, 10 * time.Second, true},
		"a surge that lasts": {100, 300, 40 * time.Second, false},
		"the same load":      {100, 110, 2 * time.Second, false},
		"no load before":     {1, 300, 2 * time.Second, false},
	} {
		var l load
		now := time.Unix(1e9, 0)
		for end := now.Add(10 * time.Second); now.Before(end); now = now.Add(time.Second / time.Duration(c.before)) {
			l.add(now)
		}
		for end := now.Add(c.slowFor); now.Before(end); now = now.Add(time.Second / time.Duration(c.after)) {
			l.add(now)
			l.doubt(now)
		}
		if l.excuses(now) != c.excused {
			t.Errorf("%s: excused is %v", name, !c.excused)
		}
	}
}
