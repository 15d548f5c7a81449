package discovery_test

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/trust/council"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Whoever listens at a relay's address sees those who call it, whether it has that relay's key or not.
func TestAHiddenDeviceCallsOnlyTheRelaysThatAVoterNames(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		listed, voters := address("listed:1", 1), address("voters:1", 2)
		p, n := start()
		p.Hidden = true
		n.working = []string{listed}
		n.records = map[ids.Device][]string{other: {address("trap:1", 1), address("trap:2", 3)}, voter: {voters}}
		p.Update(view(roster.Device{}, listed))
		p.LookUp(t.Context())
		want(t, "the strand's circle", n.circles[strand].Relays, listed)
		want(t, "hints", n.hinted(), voters)
		want(t, "unproven", n.circles[strand].Unproven, other)
	})
}

// Any one voter may have been removed while the device slept.
func TestAHiddenDeviceCallsOnlyARelayThatMostVotersName(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		listed, moved := address("listed:1", 1), address("moved:1", 2)
		p, n := start()
		p.Hidden = true
		n.working = []string{listed}
		v := view(roster.Device{}, listed)
		v.Voters = council.New(0, 0, voter, other, ids.Device{4})
		p.Update(v)
		n.records = map[ids.Device][]string{other: {address("trap:1", 1), address("trap:2", 3), moved}}
		p.LookUp(t.Context())
		p.LookUp(t.Context())
		want(t, "hints from one voter", n.hinted())
		n.records[voter] = []string{moved}
		p.LookUp(t.Context())
		want(t, "the strand's circle", n.circles[strand].Relays, listed)
		want(t, "hints from two", n.hinted(), moved)
	})
}
