package feed

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/basics/timing/timingtest"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	timingtest.Order{
		"a reader's slot comes before it doubts its source":          {readerPace(timing.GiveUp), stalledAfter},
		"one acknowledgement serves two messages of an idle feed":    {idlePace, timing.UnhurriedAckDelay},
		"a lone read counts for less than a spell":                   {loneReadFor, readerFor},
		"a waking device subscribes while it still counts as in use": {2 * dozeFor, timing.InUse},
		"a session outlasts the idle check":                          {IdleCheck, timing.SessionIdle},
	}.Check(t)
}
