package discovery_test

import (
	"testing"

	"github.com/strandline/strandline/internal/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/roster"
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
