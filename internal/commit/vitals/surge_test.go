package vitals

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/wire"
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

func TestASurgeExcusesNoProcessorThatHasFailed(t *testing.T) {
	for slower, want := range map[uint64]int{1: 0, 3: 0, 10: 1} {
		w := newWorld(3, 1)
		w.commit(100, 10*time.Second)
		w.nodes[0].ailment = delayed(200 * ms)
		w.nodes[0].figures = func(_ *node, v *wire.Vitals) { v.JobNs *= slower }
		w.nodes[0].lateTimers = 30 * ms
		if w.commit(1000, 4*time.Second); w.moves != want {
			t.Errorf("a job that takes %d times as long: %d moves", slower, w.moves)
		}
	}
}

func TestASpellOfFarRelaysExcusesItsBacklogButRelaysThatAreAlwaysFarExcuseNothing(t *testing.T) {
	for usual, want := range map[time.Duration]int{20 * ms: 0, 600 * ms: 1} {
		w, trip := newWorld(3, 1), usual
		for _, n := range w.nodes {
			n.figures = func(_ *node, v *wire.Vitals) { v.RelayUs = Micros(trip) }
		}
		w.commit(400, 7*time.Second)
		trip = 600 * ms
		w.commit(400, 7*time.Second)
		trip, w.nodes[0].link = usual, delayed(time.Second).link
		if w.commit(400, 4*time.Second); w.moves != want {
			t.Errorf("with relays usually %v away: %d moves", usual, w.moves)
		}
		if w.commit(400, 5*time.Second); w.moves != 1 {
			t.Errorf("with relays usually %v away, the slow leader stayed", usual)
		}
	}
}
