package recovery

import (
	"testing"

	"github.com/strandline/strandline/internal/timing"
	"github.com/strandline/strandline/internal/timing/timingtest"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	timingtest.Order{
		"a hearing allows for a whole search":                               {timing.Search, hearingTime},
		"an inquiry outlasts a hearing":                                     {hearingTime, inquiryTime},
		"the voters are asked several times while the bearer may be silent": {4 * inquiryPause, timing.Search},
	}.Check(t)
}
