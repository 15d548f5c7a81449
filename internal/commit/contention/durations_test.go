package contention

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/basics/timing/timingtest"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	timingtest.Order{
		"one slow transaction doesn't use up a chain's time": {PlaceTime, maxBuildTime},
		"a chain has time to wait for a retry":               {lingerTime, maxBuildTime},
		"a patient caller goes first before it is refused":   {patientWait, timing.Pursuit},
		"a device that rests keeps its place":                {maxRest + maxPatience, forgetAfter},
		"one that is passed over is not forgotten meanwhile": {(sitOut + 1) * maxPatience, forgetAfter},
		"a new device is waited for":                         {firstTrip, maxPatience},
	}.Check(t)
}
