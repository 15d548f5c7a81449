package vitals

import (
	"slices"
	"time"

	"github.com/strandline/strandline/internal/basics/timing"
)

// A busy host falls behind for seconds whenever it collects its garbage, and for longer the more strands it has. Taking
// hundreds of them would cost its fellows milliseconds for each, and put them behind in turn. So a leader that has been behind
// must be slow in one round for each strandsPerRound, up to mostRounds, unless payments would gain as much as unbearable.
const (
	strandsPerRound, mostRounds = 32, 3 * longSpan / 4
	unbearable                  = time.Second
)

// arrears is how far behind its work this node has lately been. Hosts that are all too busy fall behind in turns, and the one
// that has just caught up would only fall behind the sooner with another's strands.
type arrears struct {
	// steps are by how much the latest were late. One stall makes only one late.
	steps [3]time.Duration
	// worst is as of at, and halves in each arrearsMemory.
	worst time.Duration
	at    time.Time
}

const arrearsMemory = time.Minute

func (a *arrears) note(now time.Time, late time.Duration) {
	a.steps = [...]time.Duration{late, a.steps[0], a.steps[1]}
	a.worst, a.at = max(a.lately(now), slices.Min(a.steps[:])), now
}

func (a *arrears) lately(now time.Time) time.Duration {
	return timing.Fade(a.worst, now.Sub(a.at), arrearsMemory)
}

// gainOver is [Panel.Gain], worked out afresh.
func (p *Panel) gainOver(now time.Time, leader int) time.Duration {
	gain := p.compare(now, leader, p.self, toChallenge)
	wasBehind := func(r *round) bool { return duration(r.figures(leader).GetLateUs()) > leastGain }
	switch {
	case gain == 0 || p.mayBeRerouted(now, leader):
		return 0
	case !slices.ContainsFunc(p.rounds, wasBehind):
		return gain
	case gain < 2*uneven*p.monitor.arrears.lately(now) && p.monitor.arrears.lately(now) > leastGain: // lateness counts twice in a wait
		return 0
	case gain >= unbearable:
		return gain
	default:
		return p.compare(now, leader, p.self, min(max(p.strands/strandsPerRound, toChallenge), mostRounds))
	}
}
