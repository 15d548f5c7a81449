package vitals

import (
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

// rerouting is how long two voters may take to leave a relay that has turned bad. Most need a quarter of that.
const rerouting = 2 * timing.TryElsewhere

// mayBeRerouted reports whether all that is against a leader is one short spell of mild slowness behind a relay.
// A change of route may end that, and costs no election.
func (p *Panel) mayBeRerouted(now time.Time, leader int) bool {
	var slow []time.Time
	severe := 0
	for _, r := range p.rounds {
		leaders, rivals, known := r.waits(now, leader, p.self)
		if !known || !clearlySlower(leaders, rivals) || !r.pings[leader].route.Indirect {
			continue
		}
		if slow = append(slow, r.at); leaders-rivals > Severe {
			severe++
		}
	}
	// The first few may be strays, from long before.
	return len(slow) >= toAgree && severe < toAgree && slow[len(slow)-1].Sub(slow[forgiven-1]) < rerouting-forgiven*roundGap
}
