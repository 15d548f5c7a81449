package discovery_test

import (
	"testing"

	"github.com/strandline/strandline/internal/basics/ids"
	"github.com/strandline/strandline/internal/lab/bubble"
	"github.com/strandline/strandline/internal/strands/discovery"
	"github.com/strandline/strandline/internal/trust/roster"
)

// Anyone who has seen a link can file one, and would learn the address of every member that called its relay.
func TestNoRelayIsTakenFromARecordOfLastResort(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		listed := address("listed:1", 1)
		p, n := start()
		n.working = []string{listed}
		n.records = map[ids.Device][]string{other: {address("trap:1", 1), address("trap:2", 3)}}
		v := view(roster.Device{}, listed)
		p.Update(discovery.View{Membership: v.Membership, Voters: v.Voters}) // it has no other secret
		p.LookUp(t.Context())
		want(t, "the strand's circle", n.circles[strand].Relays, listed)
		want(t, "hints", n.hinted())
		want(t, "unproven", n.circles[strand].Unproven, other)
	})
}
