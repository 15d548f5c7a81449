package replica

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/basics/timing/timingtest"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	timingtest.Order{
		"a replica has let go before the process returns its memory": {restAfter, timing.InUse},
	}.Check(t)
}
