package localtxn

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/timing"
	"github.com/strandline/strandline/internal/basics/timing/timingtest"
	"github.com/strandline/strandline/internal/state/local"
	"github.com/strandline/strandline/internal/transactions/txn"
)

func TestDurationsKeepTheirOrder(t *testing.T) {
	timingtest.Order{
		"a remote read is refused before its sender gives up":                           {timing.Answer + txn.HedgeAfter, txn.RemoteTimeout},
		"a read that has waited for the voters still gets a whole wait for the replica": {timing.Search + local.LongestCatchUp, longestRequest},
		"a read ends before its call does":                                              {longestRequest, timing.Call},
		"a retried transaction waits less for its own writes":                           {retriedWait, OwnWritesWait},
		"a session outlasts the slowest step of another transaction":                    {txn.RemoteTimeout, txn.SessionIdle},
		"a contended device waits longer for its replica":                               {leastPatience, contendedPatience},
		"that wait ends before a search would":                                          {contendedPatience, timing.Search},
	}.Check(t)
}
