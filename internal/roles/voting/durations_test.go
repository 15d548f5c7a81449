package voting

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/basics/timing/timingtest"
	"github.com/strandline/strandline/internal/commit/courier"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	timingtest.Order{
		"a write that waits for room is still answered in time":      {roomPatience, timing.Search},
		"a backlog is put off by more than one gap":                  {backlogGap, courier.MaxHold},
		"a rival's seat has time to be added before it is contested": {timing.Pursuit, rivalPause},
	}.Check(t)
}
