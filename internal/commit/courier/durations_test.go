package courier

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/basics/timing/timingtest"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	timingtest.Order{
		"no_quorum comes within the promised time, in a crowd too":          {timing.Search + crowdPatience, timing.Patience},
		"a voter is asked twice within a search":                            {2 * answerLife, timing.Search},
		"a late probe is followed up before the leader is suspected":        {minPatience, minSilence},
		"proof of a quorum is renewed long before the leader is distrusted": {10 * freshFor, trustedFor},
		"a line that stands is shed sooner than the window aims for":        {standingWait, timing.QueueTarget},
		"a line has been shed before it proves an overload":                 {timing.BurstWait, lastingAfter},
		"a line stands before its callers count as patient":                 {timing.BurstWait, patientAfter},
		"a backlog is put off for less time than its leader is trusted":     {MaxHold, trustedFor},
	}.Check(t)
}
