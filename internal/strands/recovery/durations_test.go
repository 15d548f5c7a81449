package recovery

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/basics/timing/timingtest"
	"github.com/strandline/strandline/internal/strands/arbiter"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	timingtest.Order{
		"a hearing allows for a whole search":                {timing.Search, arbiter.HearingTime},
		"a survey outlasts a relay's memory of a dead voter": {timing.ConnIdle + timing.Sweep, surveyTime},
	}.Check(t)
}
