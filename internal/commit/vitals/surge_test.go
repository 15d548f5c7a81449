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
			l.add(now, 0)
		}
		for end := now.Add(c.slowFor); now.Before(end); now = now.Add(time.Second / time.Duration(c.after)) {
			l.add(now, 0)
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

// These are the figures of three voters that shared a core with busy loops.
func TestAnOverloadThatComesAsFewerAndLargerEntriesMovesNoLead(t *testing.T) {
	w := newWorld(3, 1)
	for _, n := range w.nodes {
		n.figures = func(n *node, v *wire.Vitals) {
			v.JobNs = uint64([]time.Duration{5 * ms, 5 * ms, 15 * ms}[(n.now.Second()+n.place)%3])
		}
	}
	w.entryBytes = 400
	w.commit(330, 10*time.Second)
	w.nodes[0].ailment = delayed(100 * ms)
	w.nodes[0].figures = func(_ *node, v *wire.Vitals) { v.JobNs, v.WorkUs = uint64(38*ms), Micros(145*ms) }
	w.entryBytes = 2600
	if w.commit(90, 10*time.Second); w.moves != 0 {
		t.Error(w.moves, "moves")
	}
}

func TestNeitherABacklogNorALargeWriteIsASurge(t *testing.T) {
	const perSecond, size = 400, 200
	for _, stall := range []time.Duration{0, time.Second / 2, time.Second} { // a longer one moves the lead before it ends
		var l load
		now := time.Unix(1e9, 0)
		for range 10 * perSecond {
			now = now.Add(time.Second / perSecond)
			l.add(now, size)
		}
		l.doubt(now)
		now = now.Add(stall)
		for range stall * perSecond / time.Second / 50 {
			l.add(now, 50*size)
		}
		if l.add(now, 10<<20); l.isSurging(now) {
			t.Error("it was, after a stall of", stall)
		}
	}
}

func TestOnlyTimeSpentInSurgesUsesUpTheExcuse(t *testing.T) {
	var l load
	now := time.Unix(1e9, 0)
	for surge, want := range []bool{true, true, false} {
		now = now.Add(longestSurge / 2)
		for end := now.Add(longestSurge * 2 / 5); now.Before(end); now = now.Add(roundGap) {
			l.excuse(now)
		}
		if l.excuses(now) != want {
			t.Errorf("at the end of surge %d, excused is %v", surge+1, !want)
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
