package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/strandline/strandline/internal/device/node"
)

func TestAHostWalksItsStrandsInSpareTimeAndOnceForAllWhoAsk(t *testing.T) {
	run(t, 1, 0, func(c *cluster) {
		const strands = 260
		host := c.devices[0].node
		for i := range strands - 1 {
			_, err := host.Create(c.Context(), fmt.Sprint("s", i), node.CreateOptions{})
			c.must(err)
		}
		before := host.SpareTurns()
		if health, err := host.Health(c.Context()); health.Strands != strands || health.Degraded != 0 || host.SpareTurns() == before {
			c.Errorf("with no turn taken, its health is %+v: %v", health, err)
		}
		for i, ask := range []struct {
			after time.Duration
			walks bool
		}{{0, true}, {strands / 2 * time.Millisecond, false}, {strands * time.Millisecond, true}} {
			time.Sleep(ask.after)
			before = host.SpareTurns()
			votes, err := host.VotesBeside(host.Device())
			if walked := host.SpareTurns() > before; votes != strands || walked != ask.walks || err != nil {
				c.Errorf("ask %d found %d strands, and walked = %t: %v", i, votes, walked, err)
			}
		}
	})
}
