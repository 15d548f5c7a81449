package vitals

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/wire"
)

// behind is a node whose loop has a queue.
func behind(by time.Duration) ailment {
	return ailment{link: func(*node) time.Duration { return by / 2 }, figures: func(n *node, _ *wire.Vitals) { n.monitor.late = by }}
}

func TestAHostOfManyStrandsKeepsThemThroughACollection(t *testing.T) {
	for name, c := range map[string]struct {
		ailment
		lasts          time.Duration
		strands, moves int
	}{
		"behind for a collection":  {behind(200 * ms), 3 * time.Second, 2500, 0},
		"behind for longer":        {behind(200 * ms), 7 * time.Second, 2500, 1},
		"far behind":               {behind(time.Second), 3 * time.Second, 2500, 1},
		"behind, with few strands": {behind(200 * ms), 3 * time.Second, 300, 1},
		"a slow link":              {delayed(200 * ms), 3 * time.Second, 2500, 1},
		"a slow disk":              {syncing(400 * ms), 3 * time.Second, 2500, 1},
	} {
		w := newWorld(3, 1)
		for _, n := range w.nodes {
			n.panel.strands = c.strands
		}
		w.commit(1000, 7*time.Second)
		w.nodes[0].ailment = c.ailment
		w.commit(1000, c.lasts)
		w.nodes[0].ailment = ailment{}
		w.commit(1000, 10*time.Second)
		if w.moves != c.moves {
			t.Errorf("%s: %d moves, want %d", name, w.moves, c.moves)
		}
	}
}

func TestAHostThatHasJustBeenAsFarBehindTakesNoStrands(t *testing.T) {
	for by, want := range map[time.Duration]int{150 * ms: 0, time.Second: 1} {
		w := newWorld(3, 1)
		w.commit(400, 7*time.Second)
		for _, n := range w.nodes[1:] {
			n.lateTimers = 150 * ms
			w.commit(400, 3*time.Second)
			n.lateTimers = 0
		}
		w.commit(400, 10*time.Second)
		w.nodes[0].ailment = behind(by)
		if w.commit(400, 5*time.Second); w.moves != want {
			t.Errorf("a leader that was %v behind: %d moves", by, w.moves)
		}
	}
}
