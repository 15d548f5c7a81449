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

func TestASurgeExcusesALinkThatIsFullButNotOneThatHasFailed(t *testing.T) {
	for name, c := range map[string]struct {
		arriving int
		late     time.Duration
		moves    int
	}{
		"full":              {600, 0, 0},
		"failed":            {100, 0, 1},
		"short of the time": {100, 100 * ms, 0},
	} {
		w := newWorld(3, 1)
		w.commit(100, 10*time.Second)
		w.commit(600, time.Second)
		w.nodes[0].ailment = delayed(2 * time.Second)
		w.nodes[0].figures = func(_ *node, v *wire.Vitals) { v.WorkUs = Micros(c.late) }
		if w.commit(c.arriving, 3*time.Second); w.moves != c.moves {
			t.Errorf("%s: %d moves", name, w.moves)
		}
	}
}

const faultIsGone = "the fault is gone: have this test demand that, and take the fault out of the manual"

// This test is expected to fail: it passes only for as long as the fault is there. See journal/floods.md.
// These are the figures of three voters that shared a core with busy loops.
func TestAnOverloadThatComesAsFewerAndLargerEntriesMovesNoLead(t *testing.T) {
	w := newWorld(3, 1)
	for _, n := range w.nodes {
		n.figures = func(n *node, v *wire.Vitals) {
			v.JobNs = uint64([]time.Duration{5 * ms, 5 * ms, 15 * ms}[(n.now.Second()+n.place)%3])
		}
	}
	w.commit(330, 10*time.Second)
	w.nodes[0].ailment = delayed(100 * ms)
	w.nodes[0].figures = func(_ *node, v *wire.Vitals) { v.JobNs, v.WorkUs = uint64(38*ms), Micros(145*ms) }
	if w.commit(90, 10*time.Second); w.moves == 0 { // each has six times the bytes, which no panel is told
		t.Error(faultIsGone)
	}
}

func TestOnlyTimeSpentInSurgesUsesUpTheExcuse(t *testing.T) {
	var l load
	now := time.Unix(1e9, 0)
	for range 2 {
		now = now.Add(longestSurge / 2)
		for end := now.Add(longestSurge * 2 / 5); now.Before(end); now = now.Add(roundGap) {
			l.excuse(now)
		}
	}
	if !l.excuses(now) {
		t.Error("the pause between two surges counted")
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
