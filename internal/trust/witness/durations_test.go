package witness

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/basics/timing/timingtest"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	timingtest.Order{
		"a roll call can wait for the relays to be asked": {relayPatience, timing.Answer},
		"a mark shows a count that is on disk":            {countEvery, markEvery},
	}.Check(t)
}
