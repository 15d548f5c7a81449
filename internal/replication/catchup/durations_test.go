package catchup

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/basics/timing/timingtest"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	timingtest.Order{
		"a receiver that waits is not forgotten":             {maxReturnIn, visitTimeout},
		"a seat outlasts the work that is asked for ahead":   {4 * askAhead, seatTimeout},
		"a seat outlasts one late reply":                     {firstPatience, seatTimeout},
		"the next donor is asked before the first times out": {askNextAfter, firstPatience},
		"a shared pin has most of its life left":             {10 * sharePinsFor, maxPinAge},
		"trials take a small share of the time":              {4 * trialTime, firstTrialPause},
		"a silent visit is forgotten soon after its time":    {4 * timing.Sweep, visitTimeout},
	}.Check(t)
}
