package vitals

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/network/link"
)

func TestMildSlownessBehindARelayMovesTheLeadOnlyIfItOutlastsAChangeOfRoute(t *testing.T) {
	for spell, want := range map[time.Duration]int{1500 * ms: 0, 3 * time.Second: 1} {
		for seed := range uint64(20) {
			w := newWorld(3, seed)
			w.route = func(int, int) link.Count { return link.Count{Indirect: true} }
			w.commit(400, 5*time.Second)
			w.nodes[0].ailment = delayed(50 * ms)
			w.commit(400, spell)
			w.nodes[0].ailment = ailment{}
			if w.commit(400, 5*time.Second); w.moves != want {
				t.Errorf("seed %d: a spell of %v moved the lead %d times", seed, spell, w.moves)
			}
		}
	}
}
