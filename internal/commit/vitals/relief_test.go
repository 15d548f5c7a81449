package vitals

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/wire"
)

// relieved returns how many strands the second voter would take from the first, whose strands share 500 entries a second.
// lined says which nodes have a line for their cores at some time into that.
func relieved(w *world, strands int, length time.Duration, lined func(place int, at time.Duration) bool) (taken int) {
	const gap = 2 * ms
	work := make([]Work, strands)
	for i := range int(length / gap) {
		for _, n := range w.nodes {
			if n.busyUntil = w.now; lined(n.place, time.Duration(i)*gap) {
				n.busyUntil = w.now.Add(20 * ms)
			}
			n.panel.Worked(w.now, deviceAt(0), 300)
		}
		strand := &work[i%strands]
		if strand.Add(w.now, 300); w.nodes[1].panel.Relieves(w.now, deviceAt(0), strand) && w.nodes[2].panel.MayRelieve(w.now, deviceAt(1), deviceAt(0)) {
			taken++
		}
		w.sleep(gap)
	}
	return taken
}

func TestOnlyAVoterWithRoomRelievesALeaderAndOnlyByDegrees(t *testing.T) {
	leader := func(place int, _ time.Duration) bool { return place == 0 }
	for name, c := range map[string]struct {
		strands     int
		lined       func(int, time.Duration) bool
		rival       ailment
		least, most int
	}{
		"the leader alone is short":  {100, leader, ailment{}, 15, 25},
		"it has one strand":          {1, leader, ailment{}, 0, 0},
		"all are short":              {100, func(int, time.Duration) bool { return true }, ailment{}, 0, 0},
		"they are short in turns":    {100, func(place int, at time.Duration) bool { return int(at/time.Second)%3 != place }, ailment{}, 0, 0},
		"it collects its garbage":    {100, func(place int, at time.Duration) bool { return place == 0 && at%(10*time.Second) < 2*time.Second }, ailment{}, 0, 0},
		"it catches up":              {100, func(place int, at time.Duration) bool { return place == 0 && at < 8*time.Second }, ailment{}, 4, 10},
		"the rival is a laptop":      {100, leader, ailments["a lid"], 0, 0},
		"the rival's link is dear":   {100, leader, ailments["a metered link"], 0, 0},
		"the rival's disk is slow":   {100, leader, ailments["a slow disk"], 0, 0},
		"the rival's path is longer": {100, leader, ailment{figures: func(_ *node, v *wire.Vitals) { v.RelayUs = Micros(200 * ms) }}, 0, 0},
	} {
		w := newWorld(3, 1)
		for _, n := range w.nodes {
			n.figures = func(_ *node, v *wire.Vitals) { v.RelayUs = Micros(20 * ms) }
		}
		w.nodes[1].ailment = c.rival
		if taken := relieved(w, c.strands, 20*time.Second, c.lined); taken < c.least || taken > c.most {
			t.Errorf("%s: %d strands were taken", name, taken)
		}
	}
}

// On one core a collection lasts about 7 s, and comes every 30.
func TestHostsThatCollectInTurnsRelieveOnlyOneThatIsAlwaysShort(t *testing.T) {
	for _, alwaysShort := range []bool{false, true} {
		w := newWorld(3, 1)
		collects := func(place int, at time.Duration) bool {
			return (at+time.Duration(3-place)*8*time.Second)%(30*time.Second) < 7*time.Second
		}
		relieved(w, 100, 30*time.Second, collects)
		taken := relieved(w, 100, 30*time.Second, func(place int, at time.Duration) bool { return collects(place, at) || alwaysShort && place == 0 })
		if (taken > 0) != alwaysShort {
			t.Errorf("%d strands were taken from a leader that was always short: %v", taken, alwaysShort)
		}
	}
}
