package feed

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/basics/timing/timingtest"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	timingtest.Order{
		"a conflict quickens the feed beyond a read":                 {promptPace, readerPace},
		"readers are fed sooner than others":                         {readerPace, slowPace},
		"an idle feed is acknowledged before it is resent":           {slowPace, timing.UnhurriedAckDelay},
		"a lone read counts for less than a spell":                   {loneReadFor, readerFor},
		"a waking device subscribes while it still counts as in use": {2 * dozeFor, timing.InUse},
		"a session outlasts the idle check":                          {IdleCheck, timing.SessionIdle},
	}.Check(t)
}
