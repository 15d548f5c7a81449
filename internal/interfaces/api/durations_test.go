package api

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/basics/timing/timingtest"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	timingtest.Order{
		"an open transaction outlasts the longest call":                        {timing.Call, streamTimeout},
		"a stream's connection outlasts it":                                    {streamTimeout, idleTimeout},
		"a refused caller comes back after the queue that refused it has gone": {timing.StandingWait, timing.StayAway},
	}.Check(t)
}
