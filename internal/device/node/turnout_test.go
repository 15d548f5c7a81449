package node_test

import (
	"testing"
	"time"

	"github.com/strandline/strandline/internal/device/node"
)

func TestAStrandIsDegradedWhileAVoterIsBetweenTwoSeats(t *testing.T) {
	run(t, 3, 0, func(c *cluster) {
		leader := c.leader()
		emptied := c.devices[0]
		if emptied == leader {
			emptied = c.devices[1]
		}
		emptied.empty()
		emptied.start()
		leader.commitsWithin(time.Minute)
		for began := time.Now(); len(leader.strand().Voters()) != 2; time.Sleep(oneWay / 2) {
			if time.Since(began) > time.Minute {
				c.Fatal("its old seat has not been removed")
			}
		}
		emptied.crash()
		health := func() node.Health {
			time.Sleep(time.Hour)
			h, err := leader.node.Health(c.Context())
			c.must(err)
			return h
		}
		if h := health(); h.Degraded != 1 || h.Fragile != 1 {
			c.Errorf("with %d voters its health is %+v", len(leader.strand().Voters()), h)
		}
		emptied.start()
		if h := health(); h.Degraded != 0 {
			c.Errorf("once the voter is back its health is %+v", h)
		}
	})
}
