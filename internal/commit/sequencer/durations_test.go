package sequencer

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/basics/timing/timingtest"
	"github.com/strandline/strandline/internal/commit/protocol"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	timingtest.Order{
		"a line is searched several times before it stands":             {4 * sweepEvery, timing.StandingWait},
		"one long program doesn't make a line stand":                    {firstBudget, timing.StandingWait},
		"a chunk delays commits by less than devices allow":             {chunkDelay, timing.QueueTarget},
		"a burst is waited out before it counts as a crowd":             {timing.BurstWait, burstFor},
		"the longest program ends while its caller still pursues it":    {2 * protocol.MaxTime, timing.Pursuit},
		"results are kept for longer than they are asked for":           {timing.Call, awaitedFor},
		"a joiner finds fewer results than are otherwise kept":          {awaitedFor, largeResultLife},
		"a job that uses its whole budget does not pass for a hung one": {2 * firstBudget, stalledAfter},
	}.Check(t)
}
